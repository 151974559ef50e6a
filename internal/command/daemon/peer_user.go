package daemon

import (
	"fmt"
	"net"
)

// CheckSameUserSupport fails if this system does not tell the user of a loopback connection.
func CheckSameUserSupport() error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer listener.Close()
	address := listener.Addr().(*net.TCPAddr)
	client, err := net.DialTCP("tcp", nil, address)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := checkPeerUser(address, client.LocalAddr().(*net.TCPAddr)); err != nil {
		return fmt.Errorf("this system does not tell the user of a connection: %w", err)
	}
	return nil
}
