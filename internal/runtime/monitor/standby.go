package monitor

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// maxQuietLag is the lag of a standby from which the status warns.
const maxQuietLag = 30 * time.Second

func listStandbyProblems(standby *clustermap.Standby, now clock.Instant) []Problem {
	const repair = "check that 'roamkv mirror' is running, and read its log"
	switch lag := time.Duration(now.UnixMilli()-standby.CompleteAt) * time.Millisecond; {
	case standby.CompleteAt == 0:
		return []Problem{{Cause: "the standby has no complete copy of its source yet", Repair: repair}}
	case now.IsSynchronized() && lag > maxQuietLag:
		return []Problem{{Cause: fmt.Sprint("the standby may lack its source's writes of the last ", lag.Round(time.Second)), Repair: repair}}
	}
	return nil
}
