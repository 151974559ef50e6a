package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestOnlyReadsWithoutPredecessorRunDuringTurn(t *testing.T) {
	for _, updater := range []clustermap.Incarnation{nodeA, nodeB} {
		c := newTestCluster(t)
		c.acquire(nodeA)
		c.execute(nodeA, record.Increment(1))
		begin := Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Read()}}, Turn: clientapi.BeginTurn}}
		revision := c.requireSuccess(c.call(updater, begin)).GetResults()[0].Record().Revision()
		write := c.submit(updater, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}, HasNoPredecessor: true}})
		pipelinedRead := c.submit(updater, makeRequest(record.Get()))

		read := Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, HasNoPredecessor: true}}
		concurrentReads := []*testRequest{c.submit(updater, read), c.submit(updater, read), c.submit(updater, read)}
		c.runUntilIdle()
		for _, concurrent := range concurrentReads {
			require.Equal(t, "1", c.requireSuccess(concurrent).GetResults()[0].Value)
		}
		require.False(t, write.isDone || pipelinedRead.isDone)

		// The end of the turn follows a read that is still in flight.
		c.submit(updater, read)
		end := c.call(updater, Request{
			Payload: &Execute{Step: Step{Operations: []record.Operation{record.RequireRevision(revision), record.Set("10", 0)}}, Turn: clientapi.EndTurn},
		})
		require.True(t, c.requireSuccess(end).GetResults()[1].Applied)
		require.Equal(t, "11", c.requireSuccess(pipelinedRead).GetResults()[0].Value)
	}
}

func TestEndOfTurnPrecedesReadsThatItsAnswerHasOmitted(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxBatchBytes = 4096 })
	holder := c.acquire(nodeA)
	c.execute(nodeA, record.Set(strings.Repeat("x", 4096), 0))
	begin := Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Read()}}, Turn: clientapi.BeginTurn}}
	revision := c.requireSuccess(c.call(nodeB, begin)).GetResults()[0].Record().Revision()
	write := c.submit(nodeA, makeFencedRequest(holder, record.Set("holder", 0)))
	var reads []*testRequest
	for range 5 {
		reads = append(reads, c.submit(nodeB, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, HasNoPredecessor: true}, Unordered: true}))
	}
	// The first read has a batch of its own, and the others share the next one.
	for !reads[0].isDone {
		require.True(t, c.step(0))
	}

	end := c.call(nodeB, Request{
		Payload: &Execute{Step: Step{Operations: []record.Operation{record.RequireRevision(revision), record.Set("update", 0)}}, Turn: clientapi.EndTurn},
	})

	require.True(t, c.requireSuccess(end).GetResults()[1].Applied)
	for _, request := range append(reads, write) {
		c.requireSuccess(request)
	}
}

func TestReadThatWorkBudgetDefersRunsBeforeTurnExpires(t *testing.T) {
	for _, updater := range []clustermap.Incarnation{nodeA, nodeB} {
		c := newTestCluster(t, func(config *Config) { config.MinDeferredWork = 1 })
		holder := c.acquire(nodeA)
		c.execute(nodeA, record.Increment(1))
		begin := Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Read()}}, Turn: clientapi.BeginTurn}}
		revision := c.requireSuccess(c.call(updater, begin)).GetResults()[0].Record().Revision()
		write := c.submit(nodeA, makeFencedRequest(holder, record.Increment(1)))
		c.nodes[nodeA].work.spentWork = c.nodes[nodeA].config.MaxWorkPerTick
		read := c.submit(updater, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, HasNoPredecessor: true}})
		c.runUntilIdle()
		require.False(t, read.isDone)

		c.runFor(10 * time.Millisecond)

		require.Equal(t, "1", c.requireSuccess(read).GetResults()[0].Value)
		require.False(t, write.isDone)
		end := c.call(updater, Request{
			Payload: &Execute{Step: Step{Operations: []record.Operation{record.RequireRevision(revision), record.Set("10", 0)}}, Turn: clientapi.EndTurn},
		})
		require.True(t, c.requireSuccess(end).GetResults()[1].Applied)
	}
}

func TestUpdateThatReadsItsKeyCommitsAtSaturatedOwner(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MinDeferredWork = 1 })
	holder, owner := c.acquire(nodeA), c.nodes[nodeA]
	c.execute(nodeA, record.Increment(1))
	begin := Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Read()}}, Turn: clientapi.BeginTurn}}
	revision := c.requireSuccess(c.call(nodeB, begin)).GetResults()[0].Record().Revision()
	c.submit(nodeA, makeFencedRequest(holder, record.Increment(1)))
	owner.work.spentWork, owner.work.refillAt = owner.config.MaxWorkPerTick, c.now.Monotonic+maxWorkPause
	c.requireSuccess(c.callWithTicks(nodeB, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, HasNoPredecessor: true}}))

	end := c.requireSuccess(c.call(nodeB, Request{
		Payload: &Execute{Step: Step{Operations: []record.Operation{record.RequireRevision(revision), record.Set("10", 0)}}, Turn: clientapi.EndTurn},
	}))

	knownissue.ExpectFailure(t, "K645", func(t knownissue.T) { require.True(t, end.GetResults()[1].Applied) })
}

func TestTurnHasLimitedWorkBeyondBudget(t *testing.T) {
	const valueBytes, fewReads, manyReads = 200_000, 8, 100
	for _, updater := range []clustermap.Incarnation{nodeA, nodeB} {
		c := newTestCluster(t)
		c.acquire(nodeA)
		c.execute(nodeA, record.Set(strings.Repeat("x", valueBytes), 0))
		c.requireSuccess(c.call(updater, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Read()}}, Turn: clientapi.BeginTurn}}))
		c.nodes[nodeA].work.spentWork = c.nodes[nodeA].config.MaxWorkPerTick
		var reads []*testRequest

		for range manyReads {
			reads = append(reads, c.submit(updater, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, HasNoPredecessor: true}, Unordered: true}))
		}
		c.runUntilIdle()

		require.GreaterOrEqual(t, countDone(reads), fewReads)
		require.LessOrEqual(t, countDone(reads)*valueBytes, turnWorkFactor*c.nodes[nodeA].config.MinDeferredWork)
	}
}
