package owner

import (
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file starts the acquires that a backlog has skipped, once that has ended (B3). The last devices
// of a recovery would otherwise wait for their deadlines beside empty windows.

// restartSkippedAcquires runs on each tick. An acquire that is still too late stays skipped.
func (in *intake) restartSkippedAcquires() {
	scheduler, skipped := in.admitter.scheduler, &in.admitter.skippedAcquires
	for len(*skipped) > 0 {
		if (*skipped)[0].isAwaited() && (scheduler.CountFreeSlots(admission.Acquires) == 0 || scheduler.CountWaiting(admission.Loads) > 0) {
			return
		}
		if t := collections.TakeFirst(skipped); t.isAwaited() && in.admitter.canFinish(t, admission.Acquires) && in.claim(t) {
			t.waiting, t.isSkipped = nil, false
			in.passToOrigin(t.request.Key)
			in.origins.dispatch(t)
		}
	}
	*skipped = nil
}
