package exitwatcher

import (
	"context"
	"time"
)

// WatchFile reports the exits of the nodes that use the file at path in turn, until
// ctx ends.
func WatchFile(ctx context.Context, path string) error {
	file, err := openSharedFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	shared, err := mapPage(file)
	if err != nil {
		return err
	}
	defer shared.unmap()
	for ctx.Err() == nil {
		if shared.futex.waitForChange(false, pollInterval); shared.futex.isHeld() {
			watchProcess(ctx, shared, func() bool { return false })
		}
	}
	return nil
}

// watchProcess returns once it has reported an exit, or ctx has ended.
func watchProcess(ctx context.Context, shared *page, isCrashing func() bool) {
	n, detector := newNotifier(), starvationDetector{}
	defer n.close()
	var notifiedAt time.Time
	for {
		// The plan is read first, so that it cannot be that of the exited node's successor.
		current, isValid := shared.readPlan()
		if isValid {
			n.connect(current)
		}
		if !shared.futex.isHeld() || isCrashing() {
			if isValid && shared.revokeLease(current.Incarnation) {
				n.sendNotice(current.Notice)
			}
			return
		}
		if ctx.Err() != nil {
			return
		}
		if notice := detector.selectNotice(&current, shared); isValid && notice != nil && time.Since(notifiedAt) >= current.NoticeSpacing {
			n.sendIfConnected(notice)
			notifiedAt = time.Now()
		}
		shared.futex.waitForChange(true, pollInterval)
	}
}
