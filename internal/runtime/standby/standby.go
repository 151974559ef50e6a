// Package standby passes the requests of a mirror, a promotion and a restore to the leader, and waits for their fences (M30, M31, Q5).
package standby

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

// mirrorFenceTopic asks whether a member has the map of an epoch, and has finished the writes that it fences (M30).
const mirrorFenceTopic query.Topic = "mirror_fence"

// Refusal is an error of a standby's operation that no retry will change.
type Refusal struct{ error }

// Host is the node through which a Controller works.
type Host struct {
	Core *core.Core
	// Queries reaches the other members, each within QueryTimeout.
	Queries      *query.Exchange
	QueryTimeout time.Duration
	// RequestSettings sends a request to the leader once.
	RequestSettings    func(membership.SettingsRequest)
	GetClusterTime     func() (now time.Time, isSynchronized bool)
	WithDefaultTimeout func(ctx context.Context) (context.Context, context.CancelFunc)
	// WaitUntil polls isMet until ctx ends or the node closes.
	WaitUntil func(ctx context.Context, isMet func() bool) error
}

// Controller is safe for concurrent use.
type Controller struct{ host Host }

// NewController returns the controller of host, which from then on answers the fences of other nodes.
func NewController(host Host) *Controller {
	c := &Controller{host}
	host.Queries.HandleTopic(mirrorFenceTopic, c.answerMirrorFence)
	return c
}

// ReportMirror returns once this node's map has report. If that begins a copy, no write of an earlier one can commit afterwards.
func (c *Controller) ReportMirror(ctx context.Context, report clustermap.MirrorReport) error {
	ctx, cancel := c.host.WithDefaultTimeout(ctx)
	defer cancel()
	if c.host.Core.Map().GetFormatVersion() < wire.Format7 {
		report.SourceLossEpoch = 0
	}
	err := c.requestUntil(ctx, membership.SettingsRequest{Mirror: &report}, func(current *clustermap.Map) (bool, error) {
		return current.Settings.HasMirrorReport(&report), current.Settings.CheckMirrorReport(&report)
	})
	if err != nil || report.Position != "" {
		return err
	}
	return c.waitForMirrorFence(ctx)
}

// Promote makes a standby serve clients, and returns once no write of a mirror can commit (M31). It is safe to repeat.
func (c *Controller) Promote(ctx context.Context) error {
	ctx, cancel := c.host.WithDefaultTimeout(ctx)
	defer cancel()
	err := c.requestUntil(ctx, membership.SettingsRequest{Promotes: true}, func(current *clustermap.Map) (bool, error) {
		now, isSynchronized := c.host.GetClusterTime()
		if isPromoted := current.Settings.Standby.PromotedTerm != 0; isPromoted || !isSynchronized {
			return isPromoted, nil
		}
		_, err := current.PlanPromotion(now)
		return false, err
	})
	if err != nil {
		return err
	}
	return c.waitForMirrorFence(ctx)
}

// requestUntil repeats request until check finds it applied or impossible. The node must have a map.
func (c *Controller) requestUntil(ctx context.Context, request membership.SettingsRequest, check func(*clustermap.Map) (isApplied bool, refusal error)) error {
	var refusal error
	err := c.host.WaitUntil(ctx, func() (isDone bool) {
		// A map without a lease may be outdated, and refuse what the cluster accepts.
		if isDone, refusal = check(c.host.Core.Map()); !c.host.Core.HasLease() {
			refusal = nil
		}
		if isDone = isDone || refusal != nil; !isDone {
			c.host.RequestSettings(request)
		}
		return isDone
	})
	if refusal != nil {
		return Refusal{refusal}
	}
	if err != nil {
		return fmt.Errorf("the leader has not confirmed the change, which may still take effect: %w", err)
	}
	return nil
}

func (c *Controller) answerMirrorFence(argument string) any {
	epoch, err := strconv.ParseUint(argument, 10, 64)
	return err == nil && c.host.Core.HasFencedMirror(epoch)
}

// waitForMirrorFence waits for each member of the present map, or for its expulsion.
func (c *Controller) waitForMirrorFence(ctx context.Context) error {
	fence := c.host.Core.Map()
	pending := slices.Clone(fence.Members)
	err := c.host.WaitUntil(ctx, func() bool {
		request := query.Request{Topic: mirrorFenceTopic, Argument: strconv.FormatUint(fence.Epoch, 10)}
		for _, member := range pending {
			request.Addresses = append(request.Addresses, member.Address)
		}
		queryContext, cancel := context.WithTimeout(ctx, c.host.QueryTimeout)
		defer cancel()
		replies, current := query.Send[bool](queryContext, c.host.Queries, request), c.host.Core.Map()
		pending = slices.DeleteFunc(pending, func(member clustermap.Member) bool {
			hasFenced := replies[member.Address]
			return hasFenced != nil && *hasFenced || !current.IsMember(member.Incarnation)
		})
		return len(pending) == 0
	})
	if err != nil {
		return fmt.Errorf("node %q may still have writes of a mirror or an earlier restore in progress: %w", pending[0].Name, err)
	}
	return nil
}
