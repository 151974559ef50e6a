package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/creation"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/storage"
)

// ErrClusterExists is returned by CreateCluster for a used data directory.
var ErrClusterExists = errors.New("data directory already belongs to a cluster")

// OptionError reports an invalid option of a new cluster.
type OptionError struct{ error }

// NewOptionError marks err as an OptionError.
func NewOptionError(err error) error { return OptionError{err} }

// CreateCluster writes the state of a cluster's first node to its empty data
// directory (M7). It takes settings.ClusterID from the credentials.
func CreateCluster(config Config, settings clustermap.Settings, coordinatorNames []string) (err error) {
	if err := membership.ValidateFirstCoordinators(coordinatorNames, config.Name, int(settings.InitialNodeCount)); err != nil {
		return NewOptionError(fmt.Errorf("config: %w", err))
	}
	loaded, err := credentials.Load(config.CredentialsDir)
	if err != nil {
		return err
	}
	settings.ClusterID = loaded.ClusterID()
	directory, err := openDirectory(config, loaded, storage.OSFileSystem{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()

	if !isEmptyDirectory(directory) {
		return fmt.Errorf("%w: %s", ErrClusterExists, config.DataDir)
	}
	coreConfig, err := config.buildCoreConfig(settings.ClusterID, cmp.Or(config.AdvertiseAddress, config.ListenAddress))
	if err != nil {
		return err
	}
	settings.CreationID = coreConfig.Membership.Random.Uint64()
	if err := directory.StoreCreation(string(creation.NewID(settings.CreationID))); err != nil {
		return err
	}
	controlLog, _ := directory.Control()
	return membership.CreateCluster(coreConfig.Membership, settings, coordinatorNames, controlLog)
}

func isEmptyDirectory(directory *storage.Directory) bool {
	_, storedEntries := directory.Control()
	return len(storedEntries) == 0 && directory.Replicas().Stats().Keys == 0
}
