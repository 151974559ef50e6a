package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/rueidis"
)

// This file finds a slot that is being moved, some of whose keys no scan of the slots' owners returns.

const slotCount = 16384

// buildProbeKeys returns an absent key of each slot. They begin as pattern does, because
// the user's permissions may cover only such keys.
func (c *sourceClient) buildProbeKeys(pattern string) []string {
	if end := strings.IndexAny(pattern, `*?[\{`); end >= 0 {
		pattern = pattern[:end]
	}
	keys, prefix := make([]string, slotCount), pattern+rand.Text()
	for index, foundCount := 0, 0; foundCount < slotCount; index++ {
		key := prefix + strconv.Itoa(index)
		command := c.buildKeyCommand("EXISTS", key)
		if slot := command.Slot(); keys[slot] == "" {
			keys[slot], foundCount = key, foundCount+1
		}
	}
	return keys
}

func makeOpenSlotError(address string) error {
	return fmt.Errorf("%s is moving a slot, whose keys a scan can miss; finish the resharding first", address)
}

// checkKeyOwner fails if the server at address has returned a key of another server's slot. That one lacks it.
func (i *importer) checkKeyOwner(address, key string) error {
	if !i.client.isCluster {
		return nil
	}
	command := i.client.buildKeyCommand("EXISTS", key)
	if i.initialState.slotAddresses[command.Slot()] != address {
		return errors.Join(errSourceChanged, makeOpenSlotError(address))
	}
	return nil
}

// checkServersWithoutSlots fails if a primary that owns no slot has keys, as a new server has
// while it receives its first slot. runIDs has the slots' owners, by address. A user without CLUSTER NODES knows only the given server.
func (c *sourceClient) checkServersWithoutSlots(ctx context.Context, runIDs map[string]string) error {
	nodes, _ := c.Do(ctx, buildCommand(c, "CLUSTER", "NODES")).ToString()
	usesHostNames := slices.ContainsFunc(slices.Collect(maps.Keys(runIDs)), func(address string) bool {
		host, _, _ := net.SplitHostPort(address)
		return net.ParseIP(host) == nil
	})
	listed := listPrimariesWithoutSlots(nodes, usesHostNames)
	return c.source.visitServers(ctx, append(slices.Clone(listed), c.source.address), func(ctx context.Context, address string, server rueidis.Client) error {
		text, infoErr := server.Do(ctx, buildCommand(server, "INFO")).ToString()
		keyCount, countErr := server.Do(ctx, buildCommand(server, "DBSIZE")).ToInt64()
		if err := errors.Join(infoErr, countErr); err != nil {
			return err
		}
		info := serverInfo(text)
		hasNoSlot := slices.Contains(listed, address) || !slices.Contains(slices.Collect(maps.Values(runIDs)), info.getField("run_id"))
		if hasNoSlot && info.getField("role") == "master" && keyCount > 0 {
			return errors.Join(errSourceChanged, makeOpenSlotError(address))
		}
		return nil
	})
}

// listPrimariesWithoutSlots returns their addresses from a reply of CLUSTER NODES. It omits those that have failed.
func listPrimariesWithoutSlots(nodes string, usesHostNames bool) (addresses []string) {
	// A line has the id, ip:port@bus[,host name], the flags and five more fields. Slots follow, and then open slots in brackets.
	const addressIndex, flagsIndex, firstSlotIndex = 1, 2, 8
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) < firstSlotIndex || len(fields) > firstSlotIndex && !strings.HasPrefix(fields[firstSlotIndex], "[") {
			continue
		}
		address, rest, _ := strings.Cut(fields[addressIndex], "@")
		flags, portIndex := strings.Split(fields[flagsIndex], ","), strings.LastIndexByte(address, ':')
		if portIndex > 0 && slices.Contains(flags, "master") && !slices.Contains(flags, "fail") && !slices.Contains(flags, "noaddr") {
			host := address[:portIndex]
			if parts := strings.Split(rest, ","); usesHostNames && len(parts) > 1 {
				host = cmp.Or(parts[1], host)
			}
			addresses = append(addresses, net.JoinHostPort(host, address[portIndex+1:]))
		}
	}
	return addresses
}

// checkSlotsAreClosed fails if the server at address is moving one of its slots. A user without
// CLUSTER NODES can tell only from the redirection that answers a read of an absent key.
func checkSlotsAreClosed(ctx context.Context, server rueidis.Client, address string, owners map[[2]int64]slotOwner, getProbeKeys func() []string) error {
	errMoving := makeOpenSlotError(address)
	if nodes, err := server.Do(ctx, buildCommand(server, "CLUSTER", "NODES")).ToString(); err == nil {
		if strings.Contains(nodes, "->-") || strings.Contains(nodes, "-<-") {
			return errMoving
		}
		return nil
	}
	for slots, owner := range owners {
		for slot := slots[0]; owner.address == address && slot <= slots[1]; {
			var probes []rueidis.Completed
			for ; slot <= slots[1] && len(probes) < scanPageKeys; slot++ {
				probes = append(probes, server.B().Exists().Key(getProbeKeys()[slot]).Build())
			}
			for _, reply := range server.DoMulti(ctx, probes...) {
				switch err := reply.Error(); {
				case hasErrorPrefix(err, "ASK"), hasErrorPrefix(err, "MOVED"):
					return errMoving
				case err != nil:
					return errors.Join(fmt.Errorf("cannot tell whether %s is moving a slot; give the user the permission +cluster|nodes", address), err)
				}
			}
		}
	}
	return nil
}
