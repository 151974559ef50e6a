//go:build !linux

package exitwatcher

import (
	"errors"
	"os"
	"time"
)

const isSupported = false

var errUnsupported = errors.New("the exit watcher needs Linux")

type robustFutex struct{}

func (*robustFutex) acquire() (release func(), err error) { return nil, errUnsupported }
func (*robustFutex) isHeld() bool                         { return false }
func (*robustFutex) waitForChange(bool, time.Duration)    {}
func (*robustFutex) wake()                                {}

func createAnonymousFile() (*os.File, error) { return nil, errUnsupported }
func allocateFile(*os.File) error            { return errUnsupported }
