package exchange

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"slices"
	"sync"
	"time"
)

// Leader is the index of the machine that gathers and broadcasts.
const Leader = 0

// PublishValue publishes value as JSON.
func (e *Exchange) PublishValue(name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	e.Publish(name, func() (io.ReadCloser, error) { return openBytes(encoded) })
	return nil
}

// PublishCurrentValue publishes, as JSON, what getValue returns at each download.
func (e *Exchange) PublishCurrentValue(name string, getValue func() any) {
	e.Publish(name, func() (io.ReadCloser, error) {
		encoded, err := json.Marshal(getValue())
		if err != nil {
			return nil, err
		}
		return openBytes(encoded)
	})
}

// ReadValue waits for a machine's PublishValue, and decodes it into value.
func (e *Exchange) ReadValue(ctx context.Context, machine int, name string, value any) error {
	contents, err := e.Open(ctx, machine, name)
	if err != nil {
		return err
	}
	defer contents.Close()
	encoded, err := io.ReadAll(contents)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

// Contribution is the value of one machine, or the reason why it is missing.
type Contribution[Value any] struct {
	Machine int
	Value   Value
	Err     error
}

// Gather reads the values that machines publish under name, until ctx ends.
func Gather[Value any](ctx context.Context, e *Exchange, machines []int, name string) []Contribution[Value] {
	contributions := make([]Contribution[Value], len(machines))
	var group sync.WaitGroup
	for index, machine := range machines {
		group.Go(func() {
			contribution := &contributions[index]
			contribution.Machine = machine
			contribution.Err = e.ReadValue(ctx, machine, name, &contribution.Value)
		})
	}
	group.Wait()
	return contributions
}

// reduceFanIn limits the values that one machine decodes and holds at once.
const reduceFanIn = 12

// Reduce merges the values of machines along a tree, so that the value of the first
// ends up with all of them. Each of machines must call it.
func Reduce[Value interface{ Merge(Value) }](ctx context.Context, e *Exchange, machines []int, name string, value Value) error {
	position := slices.Index(machines, e.index)
	children := machines[min(1+position*reduceFanIn, len(machines)):min(1+(position+1)*reduceFanIn, len(machines))]
	for _, child := range Gather[Value](ctx, e, children, name) {
		if child.Err != nil {
			return child.Err
		}
		value.Merge(child.Value)
	}
	if position == 0 {
		return nil
	}
	return e.PublishValue(name, value)
}

const clockItem = "clock"

// PublishClock publishes the current reading of a clock.
func (e *Exchange) PublishClock(now func() time.Duration) {
	e.PublishCurrentValue(clockItem, func() any { return now() })
}

// MeasureClockOffset returns how far the leader's clock is ahead of now, to
// within half of roundTrip.
func (e *Exchange) MeasureClockOffset(ctx context.Context, now func() time.Duration) (offset, roundTrip time.Duration, err error) {
	if e.index == Leader {
		return 0, 0, nil
	}
	const probeCount = 20
	roundTrip = math.MaxInt64
	for range probeCount {
		var reading time.Duration
		sentAt := now()
		if err := e.ReadValue(ctx, Leader, clockItem, &reading); err != nil {
			return 0, 0, err
		}
		if elapsed := now() - sentAt; elapsed < roundTrip {
			offset, roundTrip = reading-sentAt-elapsed/2, elapsed
		}
	}
	return offset, roundTrip, nil
}
