package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

var oldFirmware = ScanFilter{Fields: []FieldCondition{{"firmware", "old"}}}

func makeDeviceCopy(counter uint64, firmware string) versioned.Copy {
	context := record.Context{Version: versioned.Version{Sequence: 1, Counter: counter}}
	value, _ := record.Apply("", []record.Operation{record.SetField("firmware", firmware)}, context, make([]record.Result, 1))
	return makeCopy(1, counter, string(value))
}

// scanFiltered returns the keys of all pages. Only the named replicas answer.
func (c *testCluster) scanFiltered(replicas string, filter ScanFilter) (keys, doubtfulKeys []string) {
	for page, pageCount := (ScanPage{}), 0; !page.Done; pageCount++ {
		require.Less(c.t, pageCount, 100)
		c.getNode("p").client.Scan(0, page.NextKey, ScanOptions{Filter: filter}, time.Second, func(result ScanPage, err error) {
			require.NoError(c.t, err)
			page = result
			for _, entry := range result.Entries {
				keys = append(keys, entry.Key)
			}
			for _, entry := range result.Doubtful {
				doubtfulKeys = append(doubtfulKeys, entry.Key)
			}
		})
		c.deliver(matchNodes("p" + replicas))
	}
	return keys, doubtfulKeys
}

func TestVotersSendOnlyMatchingKeys(t *testing.T) {
	config := DefaultConfig()
	config.MaxPageKeys = 4
	c := startSetCluster(t, config, clustermap.Settings{PartitionCount: 1})
	for index := range 30 {
		c.write("abc", fmt.Sprintf("other-%d", index), makeDeviceCopy(1, "new"))
	}
	c.write("abc", "match", makeDeviceCopy(1, "old"))
	c.write("abc", "zero", makeTombstone(1, 1))

	c.getNode("p").client.Scan(0, "", ScanOptions{Filter: oldFirmware}, time.Second, func(ScanPage, error) {})
	c.deliver(func(p packet) bool { return p.kind == KindScanRequest })
	replies := c.takePackets()
	require.Len(t, replies, 3)
	for _, sent := range replies {
		reply := sent.decode().(*ScanReply)
		require.Equal(t, []Entry{{Key: "match", Copy: makeCopy(1, 1, "")}}, reply.Entries)
		require.Equal(t, "other-10", reply.LastKey)
	}
	keys, doubtfulKeys := c.scanFiltered("abc", oldFirmware)
	require.Equal(t, []string{"match"}, keys, "a page without a match does not end the scan")
	require.Empty(t, doubtfulKeys)
}

func TestHeldFilterNeedsTokenOfMember(t *testing.T) {
	c := newSetCluster(t)
	for key, holder := range map[string]uint64{
		"attached": versioned.EncodeHolderProcess(uint64(c.getNode("o").client.self), 1000),
		"departed": versioned.EncodeHolderProcess(999, 1000),
		"detached": versioned.EncodeHolderDeadline(1 << 50),
		"released": 0,
	} {
		copied := makeDeviceCopy(1, "old")
		copied.Holder = holder
		c.write("abc", key, copied)
	}
	keys, _ := c.scanFiltered("abc", ScanFilter{OnlyHeld: true})
	require.Equal(t, []string{"attached"}, keys)
	keys, _ = c.scanFiltered("abc", ScanFilter{OnlyUnheld: true, Fields: oldFirmware.Fields})
	require.Equal(t, []string{"departed", "detached", "released"}, keys)
}

// A power loss would restore the version that matches.
func TestFilterDoubtsUnsyncedCopyThatDoesNotMatch(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeDeviceCopy(1, "old"))
	c.getNode("o").client.Write("key", makeDeviceCopy(2, "new"))
	c.deliver(matchNodes("oabc"))
	_, doubtfulKeys := c.scanFiltered("abc", oldFirmware)
	require.Equal(t, []string{"key"}, doubtfulKeys)
}

func TestScanFilterHasLimits(t *testing.T) {
	require.NoError(t, (&ScanFilter{Fields: make([]FieldCondition, 16), OnlyHeld: true}).Validate())
	for _, filter := range []ScanFilter{
		{OnlyHeld: true, OnlyUnheld: true},
		{Fields: make([]FieldCondition, 17)},
		{Fields: []FieldCondition{{"name", strings.Repeat("v", 4093)}}},
	} {
		require.Error(t, filter.Validate())
	}
}

// The next load may read c, which lacks the uncommitted version.
func TestFilterDoubtsKeyOfClosedSetThatDoesNotMatch(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeDeviceCopy(1, "old"))
	c.storeCopy("ab", makeDeviceCopy(2, "new"))
	c.switchSet("abd")
	var page ScanPage
	c.getNode("p").client.Scan(0, "", ScanOptions{Filter: oldFirmware}, time.Minute, func(result ScanPage, _ error) { page = result })
	c.runFor(time.Second, matchNodes("pabd"))
	require.Len(t, page.Doubtful, 1)
}

func TestScanningNodeFiltersUnlessVotersCan(t *testing.T) {
	converting := newSetCluster(t)
	for _, c := range []*testCluster{converting, newCluster(t, DefaultConfig())} {
		c.write("abc", "match", makeDeviceCopy(1, "old"))
		c.write("abc", "other", makeDeviceCopy(1, "new"))
		if c == converting {
			c.switchSet("abd")
		}
		keys, doubtfulKeys := c.scanFiltered("abcd", oldFirmware)
		require.Equal(t, []string{"match"}, keys)
		require.Empty(t, doubtfulKeys)
	}
}
