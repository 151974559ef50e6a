package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/runtime/transport"
)

func openDirectory(config Config, loaded *credentials.Credentials, fileSystem storage.FileSystem) (*storage.Directory, error) {
	options := storage.Options{ClusterID: loaded.ClusterID(), NodeName: config.Name, Logger: config.Logger, FileSystem: fileSystem}
	if config.Ephemeral {
		return storage.OpenEphemeral(config.DataDir, options)
	}
	if err := storage.CheckNotEphemeral(config.DataDir); err != nil {
		return nil, err
	}
	options.CheckUpgrade = func(controlEntries [][]byte) error {
		if !membership.MayHaveOlderFormat(controlEntries) {
			return nil
		}
		return checkSeedVersions(loaded, slices.Concat(config.Join, membership.ListStoredCoordinatorAddresses(controlEntries, config.Name)))
	}
	return storage.Open(config.DataDir, options)
}

// IsEphemeral reports whether the node only owns records (M26).
func (n *Node) IsEphemeral() bool { return n.config.Ephemeral }

// checkSeedVersions fails if one of seeds runs a release that this one cannot join. A node
// that was upgraded alone by mistake can then go back. Seeds that are down do not count.
func checkSeedVersions(loaded *credentials.Credentials, seeds []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), addressCheckTimeout)
	defer cancel()
	var dials errgroup.Group
	for _, seed := range seeds {
		dials.Go(func() error {
			switch sender, err := transport.DialSender(ctx, loaded, seed); {
			case err == nil:
				sender.Close()
			case errors.Is(err, transport.ErrNoCommonVersion):
				return fmt.Errorf("%s: %w", seed, err)
			}
			return nil
		})
	}
	return dials.Wait()
}
