package membership

import "github.com/roamkv/roamkv/internal/model/wire"

// ListStoredCoordinatorAddresses returns the addresses of the coordinators, other than
// ownName, in the registry of storedEntries. It returns nil for entries that New refuses.
func ListStoredCoordinatorAddresses(storedEntries [][]byte, ownName string) (addresses []string) {
	var stored storedState
	for _, entry := range storedEntries {
		if stored.loadRecord(entry, wire.Version) != nil {
			return nil
		}
	}
	for _, coordinator := range stored.registry.Coordinators {
		if coordinator.Name != ownName && coordinator.Address != "" {
			addresses = append(addresses, coordinator.Address)
		}
	}
	return addresses
}
