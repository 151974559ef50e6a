package clustertime

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Format 5 does not say which clocks are synchronized, so its clusters start like those without time daemons (T6).

// codeFormat5Evidence codes a stored estimate and the time by a boot clock as absent, which a leader of that format accepts.
func codeFormat5Evidence(c *wire.Codec) {
	new(Format5EstimateRecord).Code(c)
	new(Format5BootRecord).Code(c)
}

// codeFormat5Survey carries Wait in fields that a member of that format ignores while Time is 0.
func (g *Grant) codeFormat5Survey(c *wire.Codec) {
	if g.Time != 0 {
		g.Survey.Code(c)
		wire.Int(c, new(time.Duration))
		return
	}
	survey := Survey{MedianOffset: g.Wait.StartTime, WrongCount: int(g.Wait.Reason)}
	survey.Code(c)
	if wire.Int(c, &g.Wait.CommittedTime); c.Decoding() {
		g.Wait.StartTime, g.Wait.Reason = survey.MedianOffset, WaitReason(survey.WrongCount)
	}
}
