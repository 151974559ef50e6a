package conn_test

import (
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
)

func init() {
	conn.ListenWithCommands = func(config conn.Config, store conn.Store) (*conn.Server, error) {
		server, err := resp.Listen(config, store.(resp.Store))
		if err != nil {
			return nil, err
		}
		return server.Server, nil
	}
}
