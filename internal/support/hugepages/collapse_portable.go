//go:build !linux || roamkv_portable

package hugepages

import (
	"errors"
	"time"
)

func isOnRequest() bool { return false }

func collapseHeap(func(time.Duration) bool) error { return errors.ErrUnsupported }

func prefaultHeap(uintptr) (uintptr, error) { return 0, errors.ErrUnsupported }
