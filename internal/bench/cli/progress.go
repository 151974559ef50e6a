package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/roamkv/roamkv/internal/command/terminal"
)

// benchProgress prints one line for each phase, and on a terminal a bar for the current one.
type benchProgress struct {
	output     io.Writer
	isTerminal bool
	startedAt  time.Time
	bar        *progressbar.ProgressBar
}

func newBenchProgress(output io.Writer) *benchProgress {
	return &benchProgress{output: output, isTerminal: terminal.IsTerminal(output), startedAt: time.Now()}
}

func (p *benchProgress) BeginPhase(description string, total int64) {
	p.endPhase()
	fmt.Fprintf(p.output, "[%6.1f s] %s\n", time.Since(p.startedAt).Seconds(), description)
	if p.isTerminal && total > 0 {
		p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(p.output), progressbar.OptionClearOnFinish())
	}
}

// SetCompleted ignores errors of the bar, which is only an aid.
func (p *benchProgress) SetCompleted(count int64) {
	if p.bar != nil {
		_ = p.bar.Set64(count)
	}
}

func (p *benchProgress) endPhase() {
	if p.bar != nil {
		_ = p.bar.Finish()
		p.bar = nil
	}
}
