package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func withAdvertiseAddress(address string) func(*testPeer, *Config) {
	return func(_ *testPeer, config *Config) { config.AdvertiseAddress = address }
}

func TestSecondProcessDoesNotTakeOverAddress(t *testing.T) {
	for name, lane := range map[string]wire.Lane{"same lane": wire.ControlLane, "other lane": wire.DataLane} {
		t.Run(name, func(t *testing.T) {
			directory := createCredentials(t)
			member, observer := startPeer(t, directory), startPeer(t, directory)
			member.retransmitUntilReceived(t, observer, "connect")
			connection := observer.getConnection(member.Address())
			duplicate := startPeer(t, directory, withAdvertiseAddress(member.Address()))

			waitUntil(t, func() bool {
				duplicate.Send(observer.Address(), lane, []byte("duplicate"))
				duplicate.Flush()
				for len(observer.frames) > 0 {
					require.Equal(t, "connect", (<-observer.frames).frame)
				}
				return duplicate.GetAddressConflict() != nil
			})
			require.ErrorIs(t, duplicate.GetAddressConflict(), ErrAddressInUse)
			require.Same(t, connection, observer.getConnection(member.Address()))
			require.NoError(t, member.GetAddressConflict())
		})
	}
}

// The duplicate connects first, as a predecessor does whose address has moved to its replacement.
func TestProcessAtAddressDisplacesAnother(t *testing.T) {
	for name, isDialled := range map[string]bool{"it dials": false, "it is dialled": true} {
		t.Run(name, func(t *testing.T) {
			directory := createCredentials(t)
			member, observer := startPeer(t, directory), startPeer(t, directory)
			duplicate := startPeer(t, directory, withAdvertiseAddress(member.Address()))
			duplicate.retransmitUntilReceived(t, observer, "connect")

			sender, receiver := member, observer
			if isDialled {
				sender, receiver = observer, member
			}
			sender.Send(receiver.Address(), wire.DataLane, []byte("data"))
			sender.Flush()
			observer.retransmitUntilReceived(t, member, "control")
		})
	}
}
