package health

import (
	"strings"
	"time"
)

var pingPadding = strings.Repeat("\x00", paddingBytes)

// bandwidthTest pads some of the pings to one peer (D2). A narrow link answers small pings
// promptly while it is idle. Its member would otherwise keep its roles until a crash loads
// the link, and would regain them soon after each demotion.
type bandwidthTest struct {
	// sentAt is 0 unless a padded ping is outstanding. Its reply is late after timeout.
	sentAt, timeout, answeredAt time.Duration
	// delay is 0 unless the last minLateTestCount replies were late, since a stall and a queue can explain fewer.
	lateCount int
	delay     time.Duration
	// lastDelay includes a reply that was not late only because its baseline was measured behind a queue.
	lastDelay time.Duration
}

// begin returns the padding of the next ping, which is empty unless a test is due. isDemoted says whether
// either end is demoted as slow. Until then, longer intervals would delay that demotion.
func (t *bandwidthTest) begin(config *Config, isDemoted bool, timeout, now time.Duration) (padding string) {
	delay := t.delay
	if isDemoted {
		delay = t.lastDelay
	}
	interval := min(bandwidthTestSpacing*max(delay, config.SlowRoundTrip), config.ConnectionTimeout)
	needsRepetition := t.lateCount > 0 && t.delay == 0
	if t.sentAt != 0 || now < t.answeredAt+interval && !needsRepetition {
		return ""
	}
	t.sentAt, t.timeout = now, timeout
	return pingPadding
}

// recordReply takes the reply to any ping of sentAt. A later one shows that the test's is lost.
func (t *bandwidthTest) recordReply(sentAt, now time.Duration) {
	if t.sentAt == 0 || sentAt < t.sentAt {
		return
	}
	delay := now - t.sentAt
	t.sentAt, t.delay, t.lastDelay, t.answeredAt = 0, 0, delay, now
	if delay <= t.timeout {
		t.lateCount = 0
	} else if t.lateCount++; t.lateCount >= minLateTestCount {
		t.delay = delay
	}
}
