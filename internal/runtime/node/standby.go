package node

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

// mirrorFenceTopic asks whether a member has the map of an epoch, and has finished the writes that it fences (M30).
const mirrorFenceTopic query.Topic = "mirror_fence"

// StandbyRefusal is an error of a standby's operation that no retry will change.
type StandbyRefusal struct{ error }

// ReportMirror returns once this node's map has report. If that begins a copy, no write of an earlier one can commit afterwards.
func (n *Node) ReportMirror(ctx context.Context, report clustermap.MirrorReport) error {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	err := n.requestUntil(ctx, membership.SettingsRequest{Mirror: &report}, func(current *clustermap.Map) (bool, error) {
		return current.Settings.HasMirrorReport(&report), current.Settings.CheckMirrorReport(&report)
	})
	if err != nil || report.Position != "" {
		return err
	}
	return n.waitForMirrorFence(ctx)
}

// Promote makes a standby serve clients, and returns once no write of a mirror can commit (M31). It is safe to repeat.
func (n *Node) Promote(ctx context.Context) error {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	err := n.requestUntil(ctx, membership.SettingsRequest{Promotes: true}, func(current *clustermap.Map) (bool, error) {
		now, isSynchronized := n.GetClusterTime()
		if isPromoted := current.Settings.Standby.PromotedTerm != 0; isPromoted || !isSynchronized {
			return isPromoted, nil
		}
		_, err := current.PlanPromotion(now)
		return false, err
	})
	if err != nil {
		return err
	}
	return n.waitForMirrorFence(ctx)
}

// requestUntil repeats request until check finds it applied or impossible. The node must have a map.
func (n *Node) requestUntil(ctx context.Context, request membership.SettingsRequest, check func(*clustermap.Map) (isApplied bool, refusal error)) error {
	var refusal error
	err := n.waitUntil(ctx, func() (isDone bool) {
		// A map without a lease may be outdated, and refuse what the cluster accepts.
		if isDone, refusal = check(n.core.Map()); !n.core.HasLease() {
			refusal = nil
		}
		if isDone = isDone || refusal != nil; !isDone {
			n.requestSettings(request)
		}
		return isDone
	})
	if refusal != nil {
		return StandbyRefusal{refusal}
	}
	if err != nil {
		return fmt.Errorf("the leader has not confirmed the change, which may still take effect: %w", err)
	}
	return nil
}

func (n *Node) answerMirrorFence(argument string) any {
	epoch, err := strconv.ParseUint(argument, 10, 64)
	return err == nil && n.core.HasFencedMirror(epoch)
}

// waitForMirrorFence waits for each member of the present map, or for its expulsion.
func (n *Node) waitForMirrorFence(ctx context.Context) error {
	fence := n.core.Map()
	pending := slices.Clone(fence.Members)
	err := n.waitUntil(ctx, func() bool {
		request := query.Request{Topic: mirrorFenceTopic, Argument: strconv.FormatUint(fence.Epoch, 10)}
		for _, member := range pending {
			request.Addresses = append(request.Addresses, member.Address)
		}
		queryContext, cancel := context.WithTimeout(ctx, memberQueryTimeout)
		defer cancel()
		replies, current := query.Send[bool](queryContext, n.queries, request), n.core.Map()
		pending = slices.DeleteFunc(pending, func(member clustermap.Member) bool {
			hasFenced := replies[member.Address]
			return hasFenced != nil && *hasFenced || !current.IsMember(member.Incarnation)
		})
		return len(pending) == 0
	})
	if err != nil {
		return fmt.Errorf("node %q may still have writes of the mirror in progress: %w", pending[0].Name, err)
	}
	return nil
}
