//go:build !linux

package conn

import (
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
)

// bufferedBytesRequest is FIONREAD of macOS and the BSDs, which package unix lacks.
const bufferedBytesRequest = 0x4004667f

// describeLink returns the zero value, which stands for no measurement.
func describeLink(uintptr) goredis.Link { return goredis.Link{} }

// measureInputSilence returns 0, which is a lower bound on the age of any input.
func measureInputSilence(int32) time.Duration { return 0 }

func hasLostOutput(uintptr) bool { return false }
