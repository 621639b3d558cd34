//go:build !linux

package api

import "net"

// queueLittle leaves what a socket may keep to the kernel's own limits.
func queueLittle(net.Conn) {}
