package feed

import (
	"strings"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// maxAbsentNames limits the departures that holderNames remembers.
const maxAbsentNames = 4096

// holderNames names the processes to which tokens are attached (F4). An absent one may return
// without a write of its records (H14), so no later change would supply its name. It is safe for concurrent use.
type holderNames struct {
	mutex     sync.Mutex
	installed *clustermap.Map
	absent    map[clustermap.Incarnation]string
	// departureOrder has the keys of absent, oldest first.
	departureOrder []clustermap.Incarnation
}

func (h *holderNames) installMap(next *clustermap.Map) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.installed
	if h.installed = next; previous == nil {
		h.absent = map[clustermap.Incarnation]string{}
		return
	}
	for index := range previous.Members {
		member := &previous.Members[index]
		if process := member.GetProcess(); !next.IsMember(member.Incarnation) && h.absent[process] == "" {
			h.absent[process], h.departureOrder = strings.Clone(member.Name), append(h.departureOrder, process)
		}
	}
	for len(h.departureOrder) > maxAbsentNames {
		delete(h.absent, collections.TakeFirst(&h.departureOrder))
	}
}

// findName returns "" if this node has never seen process. current may be newer than the installed map.
func (h *holderNames) findName(process clustermap.Incarnation, current *clustermap.Map) string {
	member := current.FindMemberByProcess(process)
	if member == nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if name := h.absent[process]; name != "" || h.installed == nil {
			return name
		}
		if member = h.installed.FindMemberByProcess(process); member == nil {
			return ""
		}
	}
	return member.Name
}
