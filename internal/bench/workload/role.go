package workload

import (
	"context"
	"fmt"
)

// Role names the node of an event by its roles. A node has exactly one.
type Role string

// The roles.
const (
	// Leader is the node that decides the membership.
	Leader Role = "leader"
	// Voter is any other node that stores copies of records.
	Voter Role = "voter"
	Other Role = "other"
)

// selection is the only part of a Workload that changes during a run.
type selection struct {
	// done is closed once nodes is set.
	done  chan struct{}
	nodes []int
}

// PrepareSelections must be called once on a decoded workload. Parse does so.
func (w *Workload) PrepareSelections() {
	for index := range w.Events {
		if event := &w.Events[index]; event.Role != "" {
			event.selection = &selection{done: make(chan struct{})}
		}
	}
}

// ListNodes returns the nodes that the event targets. An event with a Role
// has none until SelectNode.
func (e *Event) ListNodes() []int {
	if e.selection == nil {
		return e.Nodes
	}
	select {
	case <-e.selection.done:
		return e.selection.nodes
	default:
		return nil
	}
}

// MayHitNode reports whether the event targets node, or could be by its Role.
func (e *Event) MayHitNode(node int) bool { return e.Role != "" || e.HasNode(node) }

// SelectNode makes node the target of an event with a Role. It may be called once,
// concurrently with the event's other methods.
func (e *Event) SelectNode(node int) {
	e.selection.nodes = []int{node}
	close(e.selection.done)
}

// WaitForSelection waits until ListNodes is final.
func (e *Event) WaitForSelection(ctx context.Context) error {
	if e.selection == nil {
		return nil
	}
	select {
	case <-e.selection.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CheckSelection returns an error if the workload would be invalid with the event
// of the given index targeting node.
func (w *Workload) CheckSelection(eventIndex, node int) error {
	for otherIndex := range w.Events {
		if other := &w.Events[otherIndex]; other.HasNode(node) && w.Events[eventIndex].hasStoppedNodes(other.At) {
			return fmt.Errorf("events[%d] needs node %d at %v", otherIndex, node, other.At)
		}
	}
	return w.checkRunning(eventIndex, node)
}
