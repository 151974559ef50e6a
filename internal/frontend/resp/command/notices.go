package command

import (
	"sync"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// maxQueuedNotices bounds the unread notices of all client leases.
	maxQueuedNotices = 1 << 18
	// maxNoticesPerReply bounds one reply of ROAM.NOTICES.
	maxNoticesPerReply = 1024

	errRemovedNotices = codec.Error("ERR PUSH, QUEUE and ROAM.LOST were removed, because they could lose a notice: " +
		"create a client lease with ROAM.LEASE, acquire with the LEASE option, and read ROAM.NOTICES")
)

// notice says why the handle with this key and token has ended, or with NotLost that its record has changed.
type notice struct {
	key    string
	token  uint64
	reason clientapi.LossReason
}

func (n notice) formatReason() string {
	if n.reason == clientapi.NotLost {
		return "change"
	}
	return n.reason.String()
}

// inbox is how callbacks under the node's lock reach a connection's responder.
type inbox struct {
	wake wakeup.Signal

	mutex    sync.Mutex
	lost     []*acquisition
	isClosed bool
}

func (i *inbox) addLost(tracked *acquisition) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isClosed {
		i.lost = append(i.lost, tracked)
		i.wake.Raise()
	}
}

func (i *inbox) takeLost() []*acquisition {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	lost := i.lost
	i.lost = nil
	return lost
}

func (i *inbox) stopNotices() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.lost, i.isClosed = nil, true
}

func writeNotices(w *codec.Writer, notices []notice) {
	w.WriteArrayHeader(len(notices))
	for _, next := range notices {
		w.WriteBulkArray(next.key, formatToken(next.token), next.formatReason())
	}
}
