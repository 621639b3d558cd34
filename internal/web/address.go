package web

import (
	"errors"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
)

// CheckURL refuses early what a [Transport] is sure to refuse later.
func CheckURL(text string, allowPrivate bool) error {
	u, err := url.Parse(text)
	switch {
	case err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https":
		return errors.New("it is not a URL like https://example.com/path")
	case !allowPrivate && !publicName(u.Hostname()):
		return ErrPrivate
	}
	return nil
}

// dialPublicOnly vets the very address that a socket is about to connect to.
// A check on the name would let a second DNS answer, or a redirect, get past it.
func dialPublicOnly(_, address string, _ syscall.RawConn) error {
	if to, err := netip.ParseAddrPort(address); err != nil || !publicAddress(to.Addr()) {
		return ErrPrivate
	}
	return nil
}

var globalIPv6 = netip.MustParsePrefix("2000::/3")

// reserved holds the ranges that netip counts as global and not private, but
// that are not the public internet, or that tunnel to an IPv4 address of the sender's choice.
var reserved = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),    // carrier NAT, and some clouds' metadata services
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host agent, which only its own machines reach
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("2001::/32"), // Teredo
	netip.MustParsePrefix("2002::/16"), // 6to4
}

func publicAddress(a netip.Addr) bool {
	a = a.Unmap()
	return a.IsGlobalUnicast() && !a.IsPrivate() && (a.Is4() || globalIPv6.Contains(a)) &&
		!slices.ContainsFunc(reserved, func(p netip.Prefix) bool { return p.Contains(a) })
}

var localDomains = []string{"localhost", "localdomain", "local", "internal", "lan", "arpa"}

// publicName is as much as can be told about a host without resolving it. No
// top-level domain starts with a digit, which rules out spellings like 0x7f.1.
func publicName(host string) bool {
	if a, err := netip.ParseAddr(host); err == nil {
		return publicAddress(a)
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	dot := strings.LastIndexByte(host, '.')
	top := host[dot+1:]
	// The client folds wide letters to ASCII after this check, so insist on ASCII.
	ascii := !strings.ContainsFunc(top, func(r rune) bool { return r > 'z' })
	return dot > 0 && ascii && top >= "a" && !slices.Contains(localDomains, top)
}
