//go:build !linux

package main

import (
	"net"
	"time"
)

// readSocketAge treats every connection as new, because only Linux reports its age.
func readSocketAge(net.Conn) (age time.Duration, isEstablished bool, err error) { return 0, true, nil }
