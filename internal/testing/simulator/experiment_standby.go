package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiment in which a mirror goes on writing through another copy (M30) and the promotion (M31).

var standbyExperiments = []experimentKind{{"promotion of a standby", 4, 6, promoteDuringWrites}}

var mirroredKeys = []string{"mirrored-0", "mirrored-1", "mirrored-2"}

func createStandby(s *settings, _ *rand.Rand) { s.awaitedBackup = clustermap.StandbyBackupID }

func (w *workload) drawRunningProcess() *process { return drawOne(w.random, w.listProcesses()...) }

// repeatSettingsRequest repeats request through random processes until the newest map satisfies isApplied.
func (w *workload) repeatSettingsRequest(request membership.SettingsRequest, isApplied func(*clustermap.Settings) bool) {
	for deadline := w.now + convergenceTimeout; !isApplied(&w.invariants.newest.Settings); w.runFor(w.settings.leaseDuration / 20) {
		if w.now > deadline {
			w.fail("M30: no leader has applied %+v", request)
		}
		p := w.drawRunningProcess()
		p.runStep(func() { p.core.RequestSettings(request) })
	}
}

// beginMirrorCopy does not wait for the fence.
func (w *workload) beginMirrorCopy(sourceTerm uint64) {
	state := clustermap.MirrorState{SourceID: "source", SourceTerm: sourceTerm, CopyEpoch: w.invariants.newest.Settings.Standby.CopyEpoch + 1, CopyID: 1}
	report := &clustermap.MirrorReport{MirrorState: state}
	w.repeatSettingsRequest(membership.SettingsRequest{Mirror: report}, func(s *clustermap.Settings) bool { return s.HasMirrorReport(report) })
}

func (w *workload) promoteStandby() {
	w.repeatSettingsRequest(membership.SettingsRequest{Promotes: true}, func(s *clustermap.Settings) bool { return !s.IsStandby() })
}

// hasFencedMirror reports whether every member of the newest map has confirmed the fence of epoch.
func (w *workload) hasFencedMirror(epoch uint64) bool {
	return !slices.ContainsFunc(w.invariants.newest.Members, func(member clustermap.Member) bool {
		p := w.invariants.incarnations[member.Incarnation]
		return p == nil || p.isDead || !p.core.HasFencedMirror(epoch)
	})
}

// makeMirrorWrite returns the request that gives key the value counter.
func makeMirrorWrite(p *process, key string, epoch int64, counter uint64) owner.Request {
	stamp := record.Stamp{Epoch: epoch, Version: versioned.Version{Sequence: 1, Counter: counter}}
	operations := []record.Operation{record.RequireNewerStamp(stamp, p.core.Now().UnixMilli()), record.Restore(record.Record("").WithValue(fmt.Sprint(counter)))}
	return owner.Request{Key: key, Payload: &owner.Execute{Step: owner.Step{Operations: operations, Results: make([]record.Result, 2)}, IsRestore: true}}
}

// retryUnchecked repeats operation through random processes until it has a result.
func (w *workload) retryUnchecked(key string, isRestore bool, operation record.Operation) record.Result {
	results, isDone := make([]record.Result, 1), false
	var send func(error)
	send = func(err error) {
		if isDone = err == nil; !isDone {
			request := owner.Request{Key: key, Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{operation}, Results: results}, IsRestore: isRestore}}
			w.schedule(time.Millisecond, func() { w.drawRunningProcess().submitUnchecked(request, send) })
		}
	}
	send(errPending)
	w.waitUntil(verificationTimeout, func() error {
		if !isDone {
			return errPending
		}
		return nil
	})
	return results[0]
}

var errPending = errors.New("P5: an operation on a mirrored key has no result")

// promoteDuringWrites runs while the clients try to use the standby. It crashes one node before one of its steps.
func promoteDuringWrites(e *experiment) {
	sourceTerm := clustermap.Ceiling(drawOne[uint64](e.random, 0, 1000)).GetTerm(time.Unix(0, int64(wallOrigin+e.now)))
	epoch, counter := int64(1), uint64(0)
	var write func()
	write = func() {
		if counter++; epoch != 0 {
			p := e.drawRunningProcess()
			p.submitUnchecked(makeMirrorWrite(p, drawOne(e.random, mirroredKeys...), epoch, counter), func(error) {})
			e.schedule(e.drawDuration(0, e.lease/50), write)
		}
	}
	expectNoWrite := func(rule string, isRestore bool) {
		for _, key := range mirroredKeys {
			first := e.retryUnchecked(key, isRestore, record.Get()).Value
			if e.runFor(e.lease / 4); e.retryUnchecked(key, isRestore, record.Get()).Value != first {
				e.fail("%s: a fenced mirror has written %q after the value %q was read", rule, key, first)
			}
		}
	}
	crashedStep, crashed := e.random.IntN(3), e.drawNode()
	runStep := func(step int) {
		if e.runFor(e.lease / 2); step == crashedStep {
			e.expellable, e.demotable = append(e.expellable, crashed), append(e.demotable, crashed)
			e.stopNode(crashed, false)
		}
	}
	e.beginMirrorCopy(sourceTerm)
	write()
	runStep(0)
	e.beginMirrorCopy(sourceTerm)
	fenceEpoch := e.invariants.newest.Epoch
	e.expectWithin(convergenceTimeout, "M30: the fence of a copy", func() bool { return e.hasFencedMirror(fenceEpoch) })
	expectNoWrite("M30", true)
	epoch = 2
	runStep(1)
	for key := range e.invariants.commits {
		if !slices.Contains(mirroredKeys, key) {
			e.fail("M30: a client has written a standby")
		}
	}
	e.promoteStandby()
	fenceEpoch = e.invariants.newest.Epoch
	expectNoWrite("M31", false)
	for _, key := range mirroredKeys {
		e.retryUnchecked(key, false, record.Set("client", 0))
		if version := e.invariants.commits[key].Version; e.invariants.newest.Settings.GetTerm(version.Sequence) <= sourceTerm {
			e.fail("M31: a client's write of %q has the version %+v, and the source has reached term %d", key, version, sourceTerm)
		}
	}
	e.expectWithin(convergenceTimeout, "M31: the fence of the promotion", func() bool { return e.hasFencedMirror(fenceEpoch) })
	if epoch = 0; crashed.process == nil {
		e.startNode(crashed)
	}
}
