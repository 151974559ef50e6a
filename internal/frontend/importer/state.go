package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/redis/rueidis"
)

// sourceOverheadBytes is the memory that the source needs for the import's
// connections, commands and pages of keys.
const sourceOverheadBytes = 1 << 20

// errSourceChanged invalidates a pass: a cursor of SCAN has a meaning only in the
// process that returned it, and a slot can move to a server that was already scanned.
var errSourceChanged = errors.New("the source restarted, failed over or moved slots during the import")

// sourceState is what INFO says about all primaries of the source.
type sourceState struct {
	// runIDs has the id of the process at each address.
	runIDs map[string]string
	// slotOwners has the primary of each range of slots.
	slotOwners map[[2]int64]slotOwner
	// slotAddresses has the same for each slot.
	slotAddresses []string
	keyCount      int64
	evictedCount  int64
	// otherDatabases lists those besides database 0 that have keys.
	otherDatabases []serverDatabase
	// freeBytes is the least memory that a server can use before it evicts keys.
	freeBytes int64
}

func readSourceState(ctx context.Context, client *sourceClient, pattern string) (state sourceState, err error) {
	state = sourceState{runIDs: map[string]string{}, freeBytes: math.MaxInt64}
	addresses := []string{client.source.address}
	if client.isCluster {
		if state.slotOwners, err = client.readSlotOwners(ctx); err != nil {
			return state, fmt.Errorf("list the slots of the source: %w", err)
		}
		addresses, state.slotAddresses = nil, make([]string, slotCount)
		for slots, owner := range state.slotOwners {
			for slot := max(slots[0], 0); slot <= min(slots[1], slotCount-1); slot++ {
				state.slotAddresses[slot] = owner.address
			}
			addresses = append(addresses, owner.address)
		}
		slices.Sort(addresses)
	}
	var mutex sync.Mutex
	getProbeKeys := sync.OnceValue(func() []string { return client.buildProbeKeys(pattern) })
	err = client.source.visitServers(ctx, slices.Compact(addresses), func(ctx context.Context, address string, server rueidis.Client) error {
		info, infoErr := server.Do(ctx, buildCommand(server, "INFO")).ToString()
		keyCount, countErr := server.Do(ctx, buildCommand(server, "DBSIZE")).ToInt64()
		if err := errors.Join(infoErr, countErr); err != nil {
			return err
		}
		if client.isCluster {
			if err := checkSlotsAreClosed(ctx, server, address, state.slotOwners, getProbeKeys); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		return state.addServer(address, serverInfo(info), keyCount)
	})
	if err == nil && client.isCluster {
		err = client.checkServersWithoutSlots(ctx, state.runIDs)
	}
	if err != nil {
		return state, fmt.Errorf("inspect the source: %w", err)
	}
	return state, nil
}

func (s *sourceState) addServer(address string, info serverInfo, keyCount int64) error {
	if info.getField("master_link_status") == "down" {
		return fmt.Errorf("%s is a replica that is not connected to its primary, so it may lack keys; import from the primary", address)
	}
	s.runIDs[address] = info.getField("run_id")
	s.keyCount += keyCount
	for line := range strings.Lines(string(info)) {
		var database, count int
		if _, err := fmt.Sscanf(line, "db%d:keys=%d", &database, &count); err == nil && database != 0 {
			s.otherDatabases = append(s.otherDatabases, serverDatabase{address, database})
		}
	}
	s.evictedCount += info.getNumber("evicted_keys")
	if maxBytes := info.getNumber("maxmemory"); maxBytes > 0 && info.getField("maxmemory_policy") != "noeviction" {
		s.freeBytes = min(s.freeBytes, maxBytes-info.getNumber("used_memory")+info.getNumber("mem_not_counted_for_evict"))
	}
	return nil
}

func (s *sourceState) canEvict() bool { return s.freeBytes != math.MaxInt64 }

// getMaxReplyBytes returns how many bytes of replies the source can buffer without
// evicting a key. Half of its free memory is a margin for the estimates of their size.
func (s *sourceState) getMaxReplyBytes() (int64, error) {
	if s.freeBytes <= sourceOverheadBytes {
		return 0, fmt.Errorf("the source is %d bytes below its maxmemory, so reading from it would evict keys; "+
			"raise its maxmemory by 16 MB, or set its maxmemory-policy to noeviction", max(s.freeBytes, 0))
	}
	return (s.freeBytes - sourceOverheadBytes + 1) / 2, nil
}

// checkUnchanged returns an error unless a scan that began in the state before
// has seen every key.
func (s *sourceState) checkUnchanged(before sourceState) error {
	isSame := maps.Equal(s.runIDs, before.runIDs) && maps.Equal(s.slotOwners, before.slotOwners)
	switch {
	case !isSame && s.keyCount < before.keyCount:
		// This is not errSourceChanged, because another pass would hide the loss.
		return fmt.Errorf("%s, and has %d keys instead of %d; check that it has lost none", errSourceChanged.Error(), s.keyCount, before.keyCount)
	case !isSame:
		return errSourceChanged
	case s.evictedCount > before.evictedCount:
		return fmt.Errorf("the source evicted %d keys during the import, which may now be in neither store; raise its maxmemory",
			s.evictedCount-before.evictedCount)
	}
	return nil
}

// serverInfo is a reply of INFO.
type serverInfo string

// getField returns "" for a field that the server does not report.
func (info serverInfo) getField(name string) string {
	_, rest, _ := strings.Cut(string(info), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// getNumber returns 0 for a field that the server does not report.
func (info serverInfo) getNumber(name string) int64 {
	number, _ := strconv.ParseInt(info.getField(name), 10, 64)
	return number
}
