//go:build !linux || roamkv_portable

package daemon

import (
	"errors"
	"net"
)

func checkPeerUser(_, _ *net.TCPAddr) error { return errors.New("it requires Linux") }
