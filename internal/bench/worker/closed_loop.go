package worker

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/bench/history"
)

// startClosedLoopCallers starts this node's share of closed_loop_callers. The
// workload has no moves, churn or events, so the node's sessions never change.
func (g *generator) startClosedLoopCallers(ctx context.Context) {
	if g.config.Node >= g.load.ClosedLoopCallers || len(g.connected.sessions) == 0 {
		return
	}
	sessions := slices.Collect(maps.Values(g.connected.sessions))
	for caller := g.config.Node; caller < g.load.ClosedLoopCallers; caller += g.load.Nodes {
		random := rand.New(rand.NewPCG(uint64(g.load.Seed), uint64(caller)))
		g.callers.goroutines.Go(func() { g.runClosedLoop(ctx, sessions, random) })
	}
}

// runClosedLoop starts each operation when the previous one has ended.
func (g *generator) runClosedLoop(ctx context.Context, sessions []*session, random *rand.Rand) {
	if g.clock.SleepUntil(ctx, g.start) != nil {
		return
	}
	op, end := new(operation), g.start+g.load.Duration.Duration()
	for now := g.clock.Now(); now < end && ctx.Err() == nil && g.stopped.Err() == nil; now = g.clock.Now() {
		s := sessions[random.IntN(len(sessions))]
		*op = operation{class: history.ClassWrite, kind: g.load.DrawKind(random), key: s.key, session: s, scheduledAt: now}
		if op.kind == history.KindRead {
			op.class = history.ClassRead
		}
		g.runOperation(ctx, op)
	}
}
