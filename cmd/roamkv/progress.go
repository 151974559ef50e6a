package main

import (
	"fmt"
	"io"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/roamkv/roamkv/internal/command/terminal"
)

// progressDisplay draws one bar for each phase of a transfer.
type progressDisplay struct {
	// output is nil if it is not a terminal.
	output io.Writer
	phase  string
	bar    *progressbar.ProgressBar
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	if terminal.IsTerminal(output) {
		return &progressDisplay{output: output}
	}
	return &progressDisplay{}
}

// showProgress is a backup.Progress. The bar errors only if the terminal is gone.
func (d *progressDisplay) showProgress(phase string, doneCount, totalCount int64) {
	const steps, width, refreshInterval = 1000, 30, 100 * time.Millisecond
	if d.output == nil || totalCount == 0 {
		return
	}
	if phase != d.phase {
		d.endLine()
		d.phase, d.bar = phase, progressbar.NewOptions(steps,
			progressbar.OptionSetWriter(d.output),
			progressbar.OptionSetDescription(phase),
			progressbar.OptionSetWidth(width),
			progressbar.OptionThrottle(refreshInterval),
		)
	}
	_ = d.bar.Set64(doneCount * steps / totalCount)
}

// endLine leaves the current bar as it is, so that other output can follow.
func (d *progressDisplay) endLine() {
	if d.bar != nil {
		fmt.Fprintln(d.output)
		d.phase, d.bar = "", nil
	}
}
