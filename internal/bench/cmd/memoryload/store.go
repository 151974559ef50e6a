package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv"
)

// operationTimeout outlasts the start of a cluster and the stalls of a busy disk.
const operationTimeout = 30 * time.Second

// store holds records by index. Calls for different indexes may be concurrent.
type store interface {
	reserve(recordCount int)
	acquire(ctx context.Context, index int) error
	set(ctx context.Context, index int, value string) error
}

type storeOptions struct {
	node                roamkv.Config
	seeds, redisAddress string
	isValkey            bool
}

func openStore(options storeOptions) (store, error) {
	if options.redisAddress != "" {
		client, err := rueidis.NewClient(rueidis.ClientOption{
			InitAddress: []string{options.redisAddress}, ForceSingleClient: true, DisableCache: true,
			PipelineMultiplex: -1, ConnWriteTimeout: operationTimeout,
		})
		return &redisStore{client: client, name: options.node.Name, isValkey: options.isValkey}, err
	}
	config := options.node
	config.Join, config.Timeout, config.Logger = strings.Split(options.seeds, ","), operationTimeout, slog.New(slog.DiscardHandler)
	node, err := roamkv.Open(context.Background(), config)
	return &embeddedStore{node: node, name: config.Name}, err
}

func formatKey(name string, index int) string { return fmt.Sprintf("device:%s%07d", name, index) }

type embeddedStore struct {
	node    *roamkv.Node
	name    string
	handles []*roamkv.Handle
}

func (s *embeddedStore) reserve(recordCount int) {
	s.handles = append(make([]*roamkv.Handle, 0, recordCount), s.handles...)[:recordCount]
}

func (s *embeddedStore) acquire(ctx context.Context, index int) (err error) {
	s.handles[index], err = s.node.Acquire(ctx, formatKey(s.name, index))
	return err
}

func (s *embeddedStore) set(ctx context.Context, index int, value string) error {
	return s.handles[index].Set(ctx, value)
}

type redisStore struct {
	client   rueidis.Client
	name     string
	isValkey bool
}

func (s *redisStore) reserve(int) {}

func (s *redisStore) acquire(ctx context.Context, index int) error {
	if s.isValkey {
		return nil
	}
	return s.client.Do(ctx, s.client.B().Arbitrary("ROAM.ACQUIRE").Args(formatKey(s.name, index)).Build()).Error()
}

func (s *redisStore) set(ctx context.Context, index int, value string) error {
	return s.client.Do(ctx, s.client.B().Set().Key(formatKey(s.name, index)).Value(value).Build()).Error()
}
