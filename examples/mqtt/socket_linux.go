//go:build !roamkv_portable

package main

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readSocketAge returns the time since the TCP handshake, and whether the peer is still
// connected. The age is right only before the first write to connection, including a TLS handshake.
func readSocketAge(connection *net.TCPConn, _ time.Time) (age time.Duration, isEstablished bool, err error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return 0, false, err
	}
	var info *unix.TCPInfo
	controlErr := socket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return 0, false, err
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond, info.State == unix.BPF_TCP_ESTABLISHED, nil
}
