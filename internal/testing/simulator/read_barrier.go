package simulator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
)

// barrierRead is an attempt that waits for the read barrier without a request, as one of the real node does (O24).
type barrierRead struct {
	*attempt
	target  owner.Reference
	ticket  readbarrier.Ticket
	timeout time.Duration
	// round is nil while a step of the read is scheduled.
	round readbarrier.Round
}

// startBarrierRead reports whether the attempt has joined a round. A later request of the process may overtake it, so it must be unordered.
func (a *attempt) startBarrierRead(timeout time.Duration) (hasJoined bool) {
	p, o := a.process, a.operation
	if o.action != actionRead || o.turn != clientapi.NoTurn || o.hasID || !o.isUnordered || p.paused.depth > 0 {
		return false
	}
	read := &barrierRead{attempt: a, target: p.core.FindReference(o.key, o.token), ticket: p.core.TakeReadTicket(), timeout: timeout}
	p.barrierReads = append(p.barrierReads, read)
	p.runStep(func() { hasJoined = read.joinRound() })
	return hasJoined
}

func (r *barrierRead) joinRound() (hasJoined bool) {
	// Half of the reads act as Go callers, and half as Redis connections (O26).
	if r.round = r.process.core.JoinReadRound(r.target, r.ticket, r.ticket%2 == 0); r.round == nil {
		r.stopWaiting()
	}
	return r.round != nil
}

func (r *barrierRead) stopWaiting() {
	r.process.barrierReads = slices.DeleteFunc(r.process.barrierReads, func(other *barrierRead) bool { return other == r })
}

// sendSpacedReadRequests gives the requests whose spacing has ended a step of their own.
// The rules would otherwise take them for an effect of the next step's input.
func (p *process) sendSpacedReadRequests() {
	sentCount := len(p.step.sent)
	if p.core.SendReadRequests(readbarrier.RequestSpacing); len(p.step.sent) > sentCount {
		p.finishStep()
	}
}

// wakeBarrierReads schedules the reads whose round has ended. Their goroutines may run much later.
func (p *process) wakeBarrierReads() {
	for _, read := range p.barrierReads {
		select {
		case <-read.round:
			read.round = nil
			p.cluster.schedule(p.cluster.drawDuration(0, p.cluster.settings.maxLatency), func() { p.runStep(read.resumeRead) })
		default:
		}
	}
}

func (r *barrierRead) resumeRead() {
	p, o := r.process, r.operation
	if current, isRead := p.core.ReadConfirmed(r.target, r.ticket); isRead {
		p.cluster.counters["reads after a round"]++
		r.stopWaiting()
		checkReadExpiry(p, o, current)
		p.step.confirmedReads = append(p.step.confirmedReads, r.attempt)
		r.finish(parseRecord(current), nil)
	} else if !r.joinRound() {
		p.cluster.counters["reads submitted after a round"]++
		p.cluster.schedule(0, r.submitLate)
	}
}

func (r *barrierRead) submitLate() {
	if r.process.isDead {
		r.abandon()
		return
	}
	r.submitRequest(r.timeout)
	// A real caller submits nothing while it waits for a round, so the requests since were those of other callers.
	r.operation.process = nil
}

// barrierRules counts the echoes that an owner receives (O24, O25). It reads no clock.
type barrierRules struct {
	requestSteps map[readbarrier.Ticket]int
	// echoedSteps has the latest step whose request each witness has echoed.
	echoedSteps map[clustermap.Incarnation][]echo
	// provenSteps has, for each partition, the latest step before which the process had no successor there.
	provenSteps map[clustermap.PartitionID]int
}

type echo struct {
	owner       clustermap.Incarnation
	epoch       uint64
	requestStep int
}

func newBarrierRules() barrierRules {
	return barrierRules{map[readbarrier.Ticket]int{}, map[clustermap.Incarnation][]echo{}, map[clustermap.PartitionID]int{}}
}

func (r *barrierRules) recordStep(s *step) {
	for _, sent := range listSent[*readbarrier.Exchange](s) {
		storeIfAbsent(r.requestSteps, sent.Request, s.index)
	}
	received, isExchange := s.getReceived().(*readbarrier.Exchange)
	if isExchange && received.Echo != 0 {
		added, witness := echo{s.received.getRecipient(), s.received.header.Epoch, r.requestSteps[received.Echo]}, s.received.getSender()
		r.echoedSteps[witness] = append(slices.DeleteFunc(r.echoedSteps[witness], func(earlier echo) bool {
			return earlier.owner == added.owner && earlier.epoch >= added.epoch && earlier.requestStep <= added.requestStep
		}), added)
	}
	installed := s.after.installed
	if !isExchange && !s.installsMap() || s.after.self == 0 {
		return
	}
	logStep := 0
	if logs := installed.ListLogs(s.after.self); len(logs) > 0 && !logs[len(logs)-1].IsClosed {
		logStep = r.findProvenStep(s, logs[len(logs)-1].Holders)
	}
	for index, partition := range installed.Partitions {
		id := clustermap.PartitionID(index)
		if r.provenSteps[id] = max(r.provenSteps[id], logStep); partition.HasSets && partition.IsPlaced() {
			r.provenSteps[id] = max(r.provenSteps[id], r.findProvenStep(s, partition.Voters))
		}
	}
}

// findProvenStep returns the latest step after which every other member of set has answered under a map that the process has.
func (r *barrierRules) findProvenStep(s *step, set []clustermap.Replica) int {
	provenStep := s.index
	for _, replica := range set {
		if replica.Incarnation == s.after.self && len(set) > 1 {
			continue
		}
		echoedStep := 0
		for _, candidate := range r.echoedSteps[replica.Incarnation] {
			if candidate.owner == s.after.self && candidate.epoch <= s.after.installed.Epoch {
				echoedStep = max(echoedStep, candidate.requestStep)
			}
		}
		provenStep = min(provenStep, echoedStep)
	}
	return provenStep
}

func (r *barrierRules) getProvenStep(s *step, key string) int {
	if s.after.installed == nil {
		return 0
	}
	return r.provenSteps[s.after.installed.HashKey(key)]
}
