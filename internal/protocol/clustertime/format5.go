package clustertime

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Format 5 does not say which clocks are synchronized, so its clusters start like those without time daemons (T6).
// Its commits have no boot clocks. Each coordinator instead stores and reports cluster time by its own.

// codeFormat5Evidence codes a stored estimate as absent, which a leader of that format accepts.
func (r *Report) codeFormat5Evidence(c *wire.Codec) {
	new(Format5EstimateRecord).Code(c)
	r.Format5Boot.Code(c)
}

// addFormat5Boot returns r as if the last commit had described its boot clock, by which cluster time is now bootTime.
// That commit lacks the offset of each clock, so a small lead counts as one, and does not advance the start.
func (r clockReading) addFormat5Boot(bootID uint64, bootTime time.Duration) clockReading {
	if bootID == 0 || r.former.Boot.ID != 0 {
		return r
	}
	r.boot, r.former.Boot = Boot{ID: bootID}, Boot{ID: bootID}
	if offset := r.time - bootTime; offset.Abs() > MaxUnsynchronizedOffset {
		r.boot.WallTime = offset - r.former.Offset
	} else if r.former.Offset = 0; offset > MaxClockOffset && !r.isSynchronized {
		r.time = bootTime
	}
	return r
}

// codeFormat5Survey carries Wait in fields that a member of that format ignores while Time is 0.
func (g *Grant) codeFormat5Survey(c *wire.Codec) {
	if g.Time != 0 {
		g.Survey.Code(c)
		wire.Int(c, &g.Format5Correction)
		return
	}
	survey := Survey{MedianOffset: g.Wait.StartTime, WrongCount: int(g.Wait.Reason)}
	survey.Code(c)
	if wire.Int(c, &g.Wait.CommittedTime); c.Decoding() {
		g.Wait.StartTime, g.Wait.Reason = survey.MedianOffset, WaitReason(survey.WrongCount)
	}
}
