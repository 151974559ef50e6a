package coordinator

import (
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// ListStoredCoordinatorAddresses returns the addresses of the coordinators, other than
// ownName, in the registry of storedEntries. It returns nil for entries that New refuses.
func ListStoredCoordinatorAddresses(storedEntries [][]byte, ownName string) (addresses []string) {
	var stored StoredState
	for _, entry := range storedEntries {
		if stored.loadRecord(entry, wire.Version) != nil {
			return nil
		}
	}
	for _, coordinator := range stored.Registry.Coordinators {
		if coordinator.Name != ownName && coordinator.Address != "" {
			addresses = append(addresses, coordinator.Address)
		}
	}
	return addresses
}

// MayHaveOlderFormat reports whether a release that this one cannot join may have written all of storedEntries (M12).
func MayHaveOlderFormat(storedEntries [][]byte) bool {
	return len(storedEntries) > 0 && !slices.ContainsFunc(storedEntries, func(entry []byte) bool {
		return errors.Is(new(StoredState).loadRecord(entry, wire.MinVersion-1), wire.ErrNewerFormat)
	})
}
