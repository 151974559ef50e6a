//go:build !linux || roamkv_portable

package main

import (
	"net"
	"time"
)

// readSocketAge returns an upper bound on the time since the TCP handshake, which only Linux reports.
func readSocketAge(_ *net.TCPConn, queueEmptyAt time.Time) (age time.Duration, isEstablished bool, err error) {
	return time.Since(queueEmptyAt), true, nil
}
