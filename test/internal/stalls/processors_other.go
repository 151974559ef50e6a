//go:build !linux

package stalls

// StartProcessorProbes runs one probe until the process exits, because only Linux can bind one to each processor.
func StartProcessorProbes() error {
	go runProbe(func() error { return nil })
	return nil
}
