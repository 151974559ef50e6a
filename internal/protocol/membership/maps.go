package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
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

func (m *mapCache) hasEpoch(epoch uint64) bool { return m.current != nil && m.current.Epoch >= epoch }

// FetchMap requests the map of epoch from the peer at fromAddress, which has it (M1).
func (l *Layer) FetchMap(fromAddress string, epoch uint64) {
	l.now = l.host.Now()
	l.scheduleMapFetch(fromAddress, epoch, 0)
}

// scheduleMapFetch requests the map of epoch after delay, unless it arrives first.
// One request is outstanding at a time, and a retry goes to the latest source.
func (l *Layer) scheduleMapFetch(source string, epoch uint64, delay time.Duration) {
	if l.maps.hasEpoch(epoch) {
		return
	}
	fetch := &l.maps.fetch
	if dueAt := l.now.Monotonic + delay; fetch.source == "" || fetch.attemptCount == 0 && dueAt < fetch.nextAttemptAt {
		fetch.nextAttemptAt = dueAt
	}
	fetch.source, fetch.epoch = source, max(fetch.epoch, epoch)
	l.tickMapFetch()
}

func (l *Layer) tickMapFetch() {
	fetch := &l.maps.fetch
	if fetch.source == "" || l.now.Monotonic < fetch.nextAttemptAt {
		return
	}
	request := &mapRequest{HasMap: l.maps.current != nil}
	if request.HasMap {
		request.Epoch = l.maps.current.Epoch
	}
	l.host.Send(fetch.source, request)
	fetch.attemptCount++
	fetch.nextAttemptAt = l.now.Monotonic + time.Duration(min(fetch.attemptCount, maxFetchBackoff))*l.config.retryInterval()
}

func (l *Layer) handleMapRequest(fromAddress string, request *mapRequest) {
	m := &l.maps
	if m.current == nil || request.HasMap && request.Epoch >= m.current.Epoch {
		return
	}
	update := &mapUpdate{Epoch: m.current.Epoch}
	if missing := m.current.Epoch - request.Epoch; request.HasMap && missing <= uint64(len(m.history)) {
		update.Changes = m.history[len(m.history)-int(missing):]
	} else {
		if m.encoded == nil {
			m.encoded = wire.EncodeVersioned(m.current.GetFormatVersion(), m.current)
		}
		update.FullMap = m.encoded
	}
	l.host.Send(fromAddress, update)
}

func (l *Layer) handleMapUpdate(fromAddress string, update *mapUpdate) {
	forwarded := &mapUpdate{Epoch: update.Epoch, Changes: update.Changes}
	for _, address := range update.ForwardTo {
		l.host.Send(address, forwarded)
	}
	if l.maps.hasEpoch(update.Epoch) {
		return
	}
	if len(update.FullMap) > 0 {
		full := new(clustermap.Map)
		if l.checkDecoded(wire.DecodeVersioned(update.FullMap, l.config.MaxFormatVersion, full)) && full.Settings.ClusterID == l.config.ClusterID {
			l.installFullMap(full)
		}
		return
	}
	hasChanged := false
	for _, encoded := range update.Changes {
		var decoded command
		if l.checkDecoded(decoded.decode(encoded, l.config.MaxFormatVersion)) && decoded.Kind == mapCommand && l.applyChange(&decoded.MapChange, encoded) {
			hasChanged = true
		}
	}
	if hasChanged {
		l.announceMap()
	}
	l.scheduleMapFetch(fromAddress, update.Epoch, 0)
}

// applyChange advances the current map if change applies to it.
func (l *Layer) applyChange(change *mapChange, encoded []byte) bool {
	m := &l.maps
	if m.current == nil || m.current.Epoch != change.Delta.BaseEpoch {
		return false
	}
	next, err := m.current.Apply(&change.Delta)
	if err != nil {
		return false
	}
	l.recordExpulsions(next, change)
	l.stats.DeltasInstalled++
	m.current, m.encoded = next, nil
	m.history = append(m.history, encoded)
	m.historyBytes += len(encoded)
	for len(m.history) > l.config.MaxHistoryChanges || m.historyBytes > l.config.MaxHistoryBytes {
		m.historyBytes -= len(m.history[0])
		m.history = slices.Delete(m.history, 0, 1)
	}
	return true
}

// installFullMap installs full unless that would take the map back (M1).
func (l *Layer) installFullMap(full *clustermap.Map) {
	m := &l.maps
	if m.hasEpoch(full.Epoch) {
		return
	}
	l.recordExpulsions(full, new(mapChange))
	l.stats.FullMapsInstalled++
	m.current, m.encoded, m.history, m.historyBytes = full, nil, nil, 0
	l.announceMap()
}

// announceMap passes the current map and this node's incarnation to the Host.
func (l *Layer) announceMap() {
	m := &l.maps
	if m.hasEpoch(m.fetch.epoch) {
		m.fetch = mapFetch{}
	}
	previousSelf, self := m.self, l.updateSelf(m.current)
	// A leader of this release raises a stored format before it admits a member (M12).
	if err := wire.CheckRunningVersion(m.current.Settings.FormatVersion); err != nil && self != 0 {
		l.Stop(err)
		return
	}
	m.self = self
	l.timeline.Store(l.GetTimeline().WithMap(m.current))
	l.host.InstallMap(m.current, m.self)
	if m.self == 0 || m.self == previousSelf {
		return
	}
	l.stats.Joins++
	l.logger.Info("node joined the cluster", "incarnation", m.self, "epoch", m.current.Epoch)
	if l.member.expiresAt != (clock.Instant{}) {
		l.host.SetLease(m.self, l.member.expiresAt)
	}
}
