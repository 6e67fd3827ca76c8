package relay

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ownerOfPeer returns the name of the process that has conn's other end, or "".
func ownerOfPeer(conn net.Conn, processes map[int]string) string {
	inode, found := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if !found {
		return ""
	}
	for pid, name := range processes {
		if p, err := procfs.NewProc(pid); err == nil {
			if targets, _ := p.FileDescriptorTargets(); slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return name
			}
		}
	}
	return ""
}

// socketInode asks sock_diag(7) for one socket. Reading /proc/net/tcp instead
// would take time for every socket on the machine.
func socketInode(local, remote *net.TCPAddr) (inode uint32, found bool) {
	const (
		requestSize = 56 // of inet_diag_req_v2
		inodeOffset = 68 // in inet_diag_msg
	)
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer unix.Close(fd)
	message := make([]byte, unix.NLMSG_HDRLEN+requestSize)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint16(message[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST)
	request := message[unix.NLMSG_HDRLEN:]
	request[0], request[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[10:], uint16(remote.Port))
	copy(request[12:], local.IP.To4())
	copy(request[28:], remote.IP.To4())
	binary.BigEndian.PutUint64(request[48:], ^uint64(0)) // any cookie
	if _, err := unix.Write(fd, message); err != nil {
		return 0, false
	}
	reply := make([]byte, 1024)
	if _, err := unix.Read(fd, reply); err != nil || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, false
	}
	return binary.NativeEndian.Uint32(reply[unix.NLMSG_HDRLEN+inodeOffset:]), true
}
