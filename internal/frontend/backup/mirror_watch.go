package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file lets a mirror notice a promotion and another mirror's full copy, and shows its own copy to the others (M30).

const (
	// standbyPollInterval is also that of the reports during a full copy.
	standbyPollInterval = time.Second
	// copyTimeout is the time without a report after which a full copy counts as interrupted.
	copyTimeout = 5 * standbyPollInterval
)

func (s *standbySink) readMirrorState(ctx context.Context) (state clustermap.MirrorState, err error) {
	err = s.standby[0].retryCall(ctx, func(ctx context.Context) (err error) {
		state, err = s.standby[0].Client.GetMirrorState(ctx, s.standbyTerms.CreationID)
		return err
	})
	if err != nil {
		return state, fmt.Errorf("standby: %w", err)
	}
	return state, nil
}

// watchStandby returns once the standby refuses mirrors. No write would show that while the source is stopped.
func (s *standbySink) watchStandby(ctx context.Context) (err error) {
	for err == nil {
		if err = sleep(ctx, standbyPollInterval); err == nil {
			_, err = s.readMirrorState(ctx)
		}
	}
	return err
}

// waitForOtherCopy returns the standby's state once no full copy is in progress. A new copy would end
// the other mirror, whose supervisor would start it again, and it would then end this one.
func (s *standbySink) waitForOtherCopy(ctx context.Context) (clustermap.MirrorState, error) {
	state, err := s.readMirrorState(ctx)
	isCopying := func() bool { return err == nil && state.CopyID != 0 && state.Position == "" }
	if isCopying() {
		s.logger.Info("the standby has an unfinished copy; waiting while another mirror continues it", "copy", state.CopyEpoch)
	}
	for unchangedFor := time.Duration(0); isCopying() && unchangedFor < copyTimeout; {
		previous := state
		if err = sleep(ctx, standbyPollInterval); err == nil {
			state, err = s.readMirrorState(ctx)
		}
		if unchangedFor += standbyPollInterval; state != previous {
			unchangedFor = 0
		}
	}
	return state, err
}

// reportCopy changes the standby's state in each interval until done is closed.
func (s *standbySink) reportCopy(ctx context.Context, done <-chan struct{}) error {
	for {
		select {
		case <-done:
			return nil
		case <-time.After(standbyPollInterval):
		}
		s.report.SourceTerm++ // It remains a bound, and the source's ceiling rises faster.
		if err := s.sendReport(ctx); err != nil {
			return err
		}
	}
}
