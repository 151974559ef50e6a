//go:build !roamkv_portable

package daemon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// socketID is inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	Interface             uint32
	Cookie                [2]uint32
}

// socketQuery is inet_diag_req_v2.
type socketQuery struct {
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// socketReply is inet_diag_msg.
type socketReply struct {
	Family, State, Timer, RetransmitCount     uint8
	ID                                        socketID
	Expiry, ReadQueue, WriteQueue, UID, Inode uint32
}

// findSocketOwner returns the user of the open TCP socket on this host that connects local to remote.
// netlink.SocketGet would compare only the ports, and miss an IPv6 socket with a mapped address.
func findSocketOwner(local, remote *net.TCPAddr) (userID int, err error) {
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE}}}
	localIP, remoteIP := local.IP, remote.IP
	if localIP.To4() != nil {
		query.Family, localIP, remoteIP = unix.AF_INET, localIP.To4(), remoteIP.To4()
	}
	copy(query.ID.LocalIP[:], localIP)
	copy(query.ID.RemoteIP[:], remoteIP)
	binary.BigEndian.PutUint16(query.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.ID.RemotePort[:], uint16(remote.Port))
	encoded, err := binary.Append(nil, binary.NativeEndian, query)
	if err != nil {
		return 0, err
	}
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(encoded)
	messages, err := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	var reply socketReply
	for _, message := range messages {
		if _, err := binary.Decode(message, binary.NativeEndian, &reply); err != nil {
			return 0, err
		}
	}
	// The kernel reports a closed socket as root's, and a listener on the port if nothing else matches.
	if reply.Inode == 0 || reply.ID.RemotePort != query.ID.RemotePort {
		return 0, errors.New("its socket is closed")
	}
	return int(reply.UID), nil
}

// checkPeerUser fails unless the client of a loopback connection is this process's user, or root.
func checkPeerUser(local, remote *net.TCPAddr) error {
	userID, err := findSocketOwner(remote, local)
	if err != nil {
		return fmt.Errorf("identify the client's user: %w", err)
	}
	if userID != os.Geteuid() && userID != 0 {
		return fmt.Errorf("the client's user id is %d, and same-user-only permits only %d and root", userID, os.Geteuid())
	}
	return nil
}
