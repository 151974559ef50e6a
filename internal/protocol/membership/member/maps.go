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
	// position is that of current, or zero (M29).
	position messages.Position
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

// FetchMap requests the map of epoch from the peer at fromAddress, which has it (M1). In a large cluster it first
// waits for the leader's push, which takes long enough to be overtaken, because the request would need a handshake.
func (m *Member) FetchMap(fromAddress string, epoch uint64) {
	m.Now = m.Host.Now()
	var delay time.Duration
	if m.maps.current.GetSizeFactor() > 1 {
		delay = m.Config.RetryInterval()
	}
	m.scheduleMapFetch(fromAddress, epoch, delay)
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
	update := &messages.MapUpdate{Epoch: cache.current.Epoch, Position: cache.position}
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
	forwarded := &messages.MapUpdate{Epoch: update.Epoch, Changes: update.Changes, Position: update.Position}
	for _, address := range update.ForwardTo {
		m.Host.Send(address, forwarded)
	}
	m.installUpdate(fromAddress, update)
}

func (m *Member) installUpdate(fromAddress string, update *messages.MapUpdate) {
	if m.maps.hasEpoch(update.Epoch) {
		return
	}
	if len(update.FullMap) > 0 {
		full := new(clustermap.Map)
		isValid := m.CheckDecoded(wire.DecodeVersioned(update.FullMap, m.Config.MaxFormatVersion, full)) && full.Settings.ClusterID == m.Config.ClusterID
		if isValid && !m.postponeUpdate(fromAddress, update, full) {
			m.InstallFullMap(full, update.Position)
		}
		return
	}
	var steps []mapStep
	latest := m.maps.current
	for _, encoded := range update.Changes {
		decoded := new(messages.Command)
		if !m.CheckDecoded(decoded.Decode(encoded, m.Config.MaxFormatVersion)) || decoded.Kind != messages.MapCommand {
			continue
		}
		if next := applyDelta(latest, &decoded.MapChange.Delta); next != nil {
			steps, latest = append(steps, mapStep{&decoded.MapChange, encoded, next}), next
		}
	}
	if len(steps) > 0 {
		if m.postponeUpdate(fromAddress, update, latest) {
			return
		}
		m.installSteps(update.Position, steps...)
	} else if m.position.appended != m.position.synced {
		m.maps.fetch = mapFetch{} // The earlier requests were answered, so their back-off must not delay this one.
	}
	m.scheduleMapFetch(fromAddress, update.Epoch, 0)
}

// mapStep is a change of the map with its encoding and its result.
type mapStep struct {
	change  *messages.MapChange
	encoded []byte
	next    *clustermap.Map
}

// applyDelta returns nil unless delta applies to base, which may be nil.
func applyDelta(base *clustermap.Map, delta *clustermap.Delta) *clustermap.Map {
	if base == nil || base.Epoch != delta.BaseEpoch {
		return nil
	}
	next, err := base.Apply(delta)
	if err != nil {
		return nil
	}
	return next
}

// InstallChange installs a change that this node's Raft log has stored at position, if it applies to the current map.
func (m *Member) InstallChange(change *messages.MapChange, encoded []byte, position messages.Position) {
	if next := applyDelta(m.maps.current, &change.Delta); next != nil {
		m.installSteps(position, mapStep{change, encoded, next})
	}
}

// installSteps takes consecutive steps from the current map to that of position.
func (m *Member) installSteps(position messages.Position, steps ...mapStep) {
	cache := &m.maps
	for _, step := range steps {
		m.recordExpulsions(step.next, step.change)
		m.Format5Loss = step.next.TrackFormat5Loss(cache.current, m.Format5Loss)
		m.Counters.DeltasInstalled++
		cache.current, cache.encoded, cache.position = step.next, nil, position
		cache.history = append(cache.history, step.encoded)
		cache.historyBytes += len(step.encoded)
	}
	for len(cache.history) > m.Config.MaxHistoryChanges || cache.historyBytes > m.Config.MaxHistoryBytes {
		cache.historyBytes -= len(cache.history[0])
		cache.history = slices.Delete(cache.history, 0, 1)
	}
	m.AnnounceMap()
}

// InstallFullMap installs full unless that would take the map back (M1).
func (m *Member) InstallFullMap(full *clustermap.Map, position messages.Position) {
	cache := &m.maps
	if cache.hasEpoch(full.Epoch) {
		return
	}
	m.recordExpulsions(full, new(messages.MapChange))
	m.Format5Loss = full.TrackFormat5Loss(cache.current, m.Format5Loss)
	m.Counters.FullMapsInstalled++
	cache.current, cache.encoded, cache.history, cache.historyBytes, cache.position = full, nil, nil, 0, position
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
