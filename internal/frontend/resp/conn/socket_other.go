//go:build !linux

package conn

import "github.com/roamkv/roamkv/internal/frontend/resp/goredis"

// describeLink returns the zero value, which stands for no measurement.
func describeLink(uintptr) goredis.Link { return goredis.Link{} }
