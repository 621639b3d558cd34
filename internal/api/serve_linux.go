package api

import (
	"net"

	"golang.org/x/sys/unix"
)

// queueLittle has the kernel take no more of a reply than it can soon send. It would
// otherwise keep megabytes for each reader that has stalled, where no limit here counts them.
func queueLittle(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil { // Failing that, the kernel's own limits apply.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, smallReply)
		})
	}
}
