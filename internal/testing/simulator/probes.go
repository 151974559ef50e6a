package simulator

import (
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the requests that change no record of the history.

// newPayload returns an Acquire or an Execute.
func newPayload(action clientapi.Action, step owner.Step) owner.Payload {
	if action == clientapi.Acquire {
		return &owner.Acquire{Step: step}
	}
	return &owner.Execute{Step: step}
}

// recordNotices tells the rules about the notices of the handle that request may acquire.
func (p *process) recordNotices(request *owner.Request) {
	if acquire := request.AsAcquire(); acquire != nil {
		acquire.OnChange = func(handle *owner.Handle) { p.step.notifiedKeys = append(p.step.notifiedKeys, handle.Key()) }
	}
}

// submitUnchecked runs then after request, unless p dies first.
func (p *process) submitUnchecked(request owner.Request, then func(error)) {
	request.Done = func(*owner.Request) { p.cluster.schedule(0, func() { then(request.Err) }) }
	p.recordNotices(&request)
	p.runStep(func() { p.core.Submit(&request) })
}

// reuseRequestID sends other operations under the id of o, which has succeeded. The id must
// be in use (O16), unless a guard refused o (O15).
func (w *workload) reuseRequestID(p *process, o *operation) {
	isUsed := o.action != actionUpdate || o.result.isApplied
	request := owner.Request{
		Key:     o.key,
		Payload: &owner.Execute{Step: owner.Step{RequestID: o.getRequestID(), Operations: []record.Operation{record.Read(), record.GetType()}}},
	}
	p.submitUnchecked(request, func(err error) {
		if isUsed && err == nil || !isUsed && errors.Is(err, clientapi.ErrRequestIDReused) {
			w.fail("O16: another request with the id of %v returned %v", o, err)
		}
	})
}

// repeatLate repeats o, which has succeeded, when its record may have forgotten it (O22).
func (w *workload) repeatLate(o *operation) {
	if p := w.drawProcess(); p != nil {
		o.turn = clientapi.NoTurn
		var repeat *attempt
		repeat = w.history.submit(p, o, w.settings.leaseDuration, func() {
			if errors.Is(repeat.err, clientapi.ErrRequestIDExpired) {
				w.counters["expired request ids"]++
			}
		})
	}
}

// repeatWithoutHandle sends o, whose handle is on another process, to p as well. It races
// with the attempt that follows.
func (w *workload) repeatWithoutHandle(p *process, o *operation) {
	request := o.buildRequest()
	request.AsExecute().Turn, o.hasOtherProcess = clientapi.NoTurn, true
	p.submitUnchecked(request, func(err error) {
		if errors.Is(err, clientapi.ErrFenced) {
			o.refusedToken = request.GetToken()
			o.checkRefusalIsFinal(w.cluster)
		}
	})
}

func (o *operation) checkRefusalIsFinal(c *cluster) {
	if o.refusedToken != 0 && o.refusedToken == o.token && o.result.isApplied {
		c.fail("O15: %v was applied, although a repeat was fenced", o)
	}
}

// repeatRestore asserts that a cluster that serves clients refuses the requests of a restore (M10).
func (w *workload) repeatRestore(p *process, key string) {
	if installed := p.core.Map(); w.settings.awaitedBackup != "" && (installed == nil || installed.Settings.IsStandby()) {
		return
	}
	p.submitUnchecked(owner.Request{Key: key, Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Read()}}, IsRestore: true}}, func(err error) {
		if err == nil {
			w.fail("M10: %s ran the request of a restore", p.node.name)
		}
	})
}

// sendToEveryHome makes p await an answer from the home of each partition.
func (w *workload) sendToEveryHome(p *process) {
	for id := range w.invariants.newest.Partitions {
		p.submitUnchecked(owner.Request{Key: w.listKeysOf(clustermap.PartitionID(id), 1)[0], Payload: &owner.Locate{}}, func(error) {})
	}
}

// listKeysOf returns keyCount keys of partition that the history does not use.
func (w *workload) listKeysOf(partition clustermap.PartitionID, keyCount int) (keys []string) {
	for index := 0; len(keys) < keyCount; index++ {
		if key := fmt.Sprint("unchecked-", index); w.invariants.newest.HashKey(key) == partition {
			keys = append(keys, key)
		}
	}
	return keys
}
