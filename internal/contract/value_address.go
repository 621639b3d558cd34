package contract

import (
	"errors"
	"net/url"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// parseAddress returns nil unless address is an http or https URL.
func parseAddress(address string) *url.URL {
	u, err := url.Parse(address)
	if err != nil || len(address) > maxURL || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return nil
	}
	return u
}

var errNoAddress = errors.New("not an address")

// siteOf returns whose an address is, if [parseAddress] takes it.
func (m *Memory) siteOf(address string) (site string, ok bool) {
	origin := withoutPlainPath(address)
	site, err := m.origins.recall(nil, append(make([]byte, 0, 64), origin...), func() (string, error) {
		u := parseAddress(origin)
		if u == nil {
			return "", errNoAddress
		}
		return strings.Clone(source.SiteOf(u)), nil
	})
	return site, err == nil && len(address) <= maxURL
}

// withoutPlainPath cuts off a path that cannot make an address wrong, or another site's.
func withoutPlainPath(address string) string {
	_, rest, _ := strings.Cut(address, "://")
	slash := strings.IndexByte(rest, '/')
	if slash < 0 {
		return address
	}
	for _, c := range []byte(rest[slash:]) {
		if !isLetter(c) && !isDigit(c) && c != '/' && c != '-' && c != '_' && c != '.' {
			return address
		}
	}
	return address[:len(address)-len(rest)+slash]
}
