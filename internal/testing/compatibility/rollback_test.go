package compatibility

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/storage"
)

// startOldPeer answers one handshake as a node of the first release does.
func startOldPeer(t *testing.T, config roamkv.Config) {
	loaded, err := credentials.Load(config.CredentialsDir)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", config.ListenAddress, loaded.NewTLSConfig())
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	hello := fmt.Sprintf(`{"cluster_id":%q,"min_version":2,"max_version":2,"address":%q}`, loaded.ClusterID(), config.ListenAddress)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(hello))), hello...)) // The test fails without it.
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
}

func TestNodeUpgradedAloneKeepsFormatOfItsDirectory(t *testing.T) {
	const nodeCount = 3
	configs := makeConfigs(t, getClusterDirectory(extractFixture(t, storage.OldestFormatVersion), nodeCount), nodeCount)
	startOldPeer(t, configs[1])

	_, err := roamkv.Start(configs[0])

	require.ErrorContains(t, err, wire.UpgradeAdvice)
	identity, err := os.ReadFile(filepath.Join(configs[0].DataDir, "identity.json"))
	require.NoError(t, err)
	require.Contains(t, string(identity), fmt.Sprintf(`"format":%d,`, storage.OldestFormatVersion))
}
