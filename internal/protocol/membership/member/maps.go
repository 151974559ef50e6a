package member

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// maxFetchBackoff limits the interval between map requests, in retry intervals.
const maxFetchBackoff = 8

// mapCache holds the installed map, and what the node needs to fetch newer maps
// and to serve its peers.
type mapCache struct {
	// current is nil until the first map is installed.
	current *clustermap.Map
	// self is the incarnation that was last announced to the Host.
	self clustermap.Incarnation
	// encoded caches the encoding of current.
	encoded []byte
	// history holds the encoded changes that led to current, oldest first.
	history      [][]byte
	historyBytes int
	fetch        mapFetch
}

// mapFetch is an attempt to obtain the map of epoch. It is idle if source is empty.
type mapFetch struct {
	source        string
	epoch         uint64
	attemptCount  int
	nextAttemptAt time.Duration
}

func (cache *mapCache) hasEpoch(epoch uint64) bool {
	return cache.current != nil && cache.current.Epoch >= epoch
}

// FetchMap requests the map of epoch from the peer at fromAddress, which has it (M1).
func (m *Member) FetchMap(fromAddress string, epoch uint64) {
	m.Now = m.Host.Now()
	m.scheduleMapFetch(fromAddress, epoch, 0)
}

// scheduleMapFetch requests the map of epoch after delay, unless it arrives first.
// One request is outstanding at a time, and a retry goes to the latest source.
func (m *Member) scheduleMapFetch(source string, epoch uint64, delay time.Duration) {
	if m.maps.hasEpoch(epoch) {
		return
	}
	fetch := &m.maps.fetch
	if dueAt := m.Now.Monotonic + delay; fetch.source == "" || fetch.attemptCount == 0 && dueAt < fetch.nextAttemptAt {
		fetch.nextAttemptAt = dueAt
	}
	fetch.source, fetch.epoch = source, max(fetch.epoch, epoch)
	m.tickMapFetch()
}

func (m *Member) tickMapFetch() {
	fetch := &m.maps.fetch
	if fetch.source == "" || m.Now.Monotonic < fetch.nextAttemptAt {
		return
	}
	request := &messages.MapRequest{HasMap: m.maps.current != nil}
	if request.HasMap {
		request.Epoch = m.maps.current.Epoch
	}
	m.Host.Send(fetch.source, request)
	fetch.attemptCount++
	fetch.nextAttemptAt = m.Now.Monotonic + time.Duration(min(fetch.attemptCount, maxFetchBackoff))*m.Config.RetryInterval()
}

// HandleMapRequest sends the changes that the requester lacks, or the full map.
func (m *Member) HandleMapRequest(fromAddress string, request *messages.MapRequest) {
	cache := &m.maps
	if cache.current == nil || request.HasMap && request.Epoch >= cache.current.Epoch {
		return
	}
	update := &messages.MapUpdate{Epoch: cache.current.Epoch}
	if missing := cache.current.Epoch - request.Epoch; request.HasMap && missing <= uint64(len(cache.history)) {
		update.Changes = cache.history[len(cache.history)-int(missing):]
	} else {
		if cache.encoded == nil {
			cache.encoded = wire.EncodeVersioned(cache.current.GetFormatVersion(), cache.current)
		}
		update.FullMap = cache.encoded
	}
	m.Host.Send(fromAddress, update)
}

// HandleMapUpdate forwards update, and installs what is newer than the current map.
func (m *Member) HandleMapUpdate(fromAddress string, update *messages.MapUpdate) {
	forwarded := &messages.MapUpdate{Epoch: update.Epoch, Changes: update.Changes}
	for _, address := range update.ForwardTo {
		m.Host.Send(address, forwarded)
	}
	if m.maps.hasEpoch(update.Epoch) {
		return
	}
	if len(update.FullMap) > 0 {
		full := new(clustermap.Map)
		if m.CheckDecoded(wire.DecodeVersioned(update.FullMap, m.Config.MaxFormatVersion, full)) && full.Settings.ClusterID == m.Config.ClusterID {
			m.InstallFullMap(full)
		}
		return
	}
	hasChanged := false
	for _, encoded := range update.Changes {
		var decoded messages.Command
		if m.CheckDecoded(decoded.Decode(encoded, m.Config.MaxFormatVersion)) && decoded.Kind == messages.MapCommand && m.ApplyChange(&decoded.MapChange, encoded) {
			hasChanged = true
		}
	}
	if hasChanged {
		m.AnnounceMap()
	}
	m.scheduleMapFetch(fromAddress, update.Epoch, 0)
}

// ApplyChange advances the current map if change applies to it.
func (m *Member) ApplyChange(change *messages.MapChange, encoded []byte) bool {
	cache := &m.maps
	if cache.current == nil || cache.current.Epoch != change.Delta.BaseEpoch {
		return false
	}
	next, err := cache.current.Apply(&change.Delta)
	if err != nil {
		return false
	}
	m.recordExpulsions(next, change)
	m.Counters.DeltasInstalled++
	cache.current, cache.encoded = next, nil
	cache.history = append(cache.history, encoded)
	cache.historyBytes += len(encoded)
	for len(cache.history) > m.Config.MaxHistoryChanges || cache.historyBytes > m.Config.MaxHistoryBytes {
		cache.historyBytes -= len(cache.history[0])
		cache.history = slices.Delete(cache.history, 0, 1)
	}
	return true
}

// InstallFullMap installs full unless that would take the map back (M1).
func (m *Member) InstallFullMap(full *clustermap.Map) {
	cache := &m.maps
	if cache.hasEpoch(full.Epoch) {
		return
	}
	m.recordExpulsions(full, new(messages.MapChange))
	m.Counters.FullMapsInstalled++
	cache.current, cache.encoded, cache.history, cache.historyBytes = full, nil, nil, 0
	m.AnnounceMap()
}

// AnnounceMap passes the current map and this node's incarnation to the Host.
func (m *Member) AnnounceMap() {
	cache := &m.maps
	if cache.hasEpoch(cache.fetch.epoch) {
		cache.fetch = mapFetch{}
	}
	previousSelf, self := cache.self, m.updateSelf(cache.current)
	// A leader of this release raises a stored format before it admits a member (M12).
	if err := wire.CheckRunningVersion(cache.current.Settings.FormatVersion); err != nil && self != 0 {
		m.Stop(err)
		return
	}
	cache.self = self
	m.timeline.Store(m.GetTimeline().WithMap(cache.current))
	m.Host.InstallMap(cache.current, cache.self)
	if cache.self == 0 || cache.self == previousSelf {
		return
	}
	m.Counters.Joins++
	m.Logger.Info("node joined the cluster", "incarnation", cache.self, "epoch", cache.current.Epoch)
	if m.state.expiresAt != (clock.Instant{}) {
		m.Host.SetLease(cache.self, m.state.expiresAt)
	}
}
