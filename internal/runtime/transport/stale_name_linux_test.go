package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestLinkLeavesWrongNodeOnceNameIsCorrect(t *testing.T) {
	for lane := range wire.LaneCount {
		t.Run(laneProtocols[lane], func(t *testing.T) {
			directory := createCredentials(t)
			sender, wrong := startPeer(t, directory), startPeer(t, directory)
			_, port, err := net.SplitHostPort(wrong.Address())
			require.NoError(t, err)
			address := net.JoinHostPort("peer.test", port)
			receiver := startPeer(t, directory, withAdvertiseAddress(address), func(_ *testPeer, config *Config) {
				config.ListenAddress = net.JoinHostPort("127.0.0.2", port)
			})
			var isCorrect atomic.Bool
			sender.hosts.lookupHost = func(context.Context, string) ([]string, error) {
				if isCorrect.Load() {
					return []string{"127.0.0.2"}, nil
				}
				return []string{"127.0.0.1"}, nil
			}
			waitUntil(t, func() bool {
				sender.Send(address, lane, []byte("frame"))
				sender.Flush()
				link := sender.lockLink(linkKey{address, lane})
				defer link.mutex.Unlock()
				return len(wrong.frames) > 0 || errors.Is(link.dialError, errHandshake)
			})

			isCorrect.Store(true)
			sender.sendUntilReceived(t, receiver, lane, "frame")
			if lane != wire.ControlLane {
				require.Empty(t, wrong.frames)
			}
		})
	}
}
