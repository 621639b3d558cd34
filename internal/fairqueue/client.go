package fairqueue

import "net/netip"

// ClientAt names the client at a host:port. A whole IPv6 network is one client, since one machine has it.
func ClientAt(remote string) string {
	from, _ := netip.ParseAddrPort(remote) // All who have no address are one client.
	addr := from.Addr().Unmap()
	if addr.Is6() {
		addr = netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr.String()
}
