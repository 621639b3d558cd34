package source

import (
	"cmp"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"
)

// Host returns the one spelling of a host, with its port if it has one. It is what is dialled, and what trust,
// keys and manners go by. strings.ToLower would not do: it makes a plain i of U+0130, which is another domain.
func Host(host string) string {
	if !strings.ContainsFunc(host, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(host)
	}
	u := url.URL{Host: host}
	name, err := idna.Lookup.ToASCII(u.Hostname())
	if err != nil {
		name = invalidHost
	}
	if u.Port() == "" {
		return name
	}
	return name + ":" + u.Port()
}

// invalidHost stands for a name that has no spelling in ASCII. No site has it.
const invalidHost = "invalid"

// Site returns the domain that an address's owner registered, such as bbc.co.uk
// for https://news.bbc.co.uk/a. If it has none, that is its host and port.
func Site(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return SiteOf(u)
}

// SiteOf is [Site] for an address that has been parsed.
func SiteOf(u *url.URL) string {
	dialled := url.URL{Host: Host(u.Host)}
	host := strings.TrimSuffix(dialled.Hostname(), ".")
	if isIP(host) {
		return dialled.Host
	}
	site, err := publicsuffix.EffectiveTLDPlusOne(host)
	if err != nil {
		return dialled.Host
	}
	return site
}

func isIP(host string) bool {
	if !strings.Contains(host, ":") && strings.Trim(host, ".0123456789") != "" {
		return false // without the cost of an error
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}

// Moved reports whether redirects ended at what may be another page. A change of scheme, of query,
// or of host within the site is none, and nor is a last slash, or a first segment such as /en.
func Moved(from, to string) bool {
	if from == to {
		return false
	}
	asked, askedErr := url.Parse(from)
	got, gotErr := url.Parse(to)
	if askedErr != nil || gotErr != nil || SiteOf(asked) != SiteOf(got) {
		return true
	}
	was, is := strings.TrimSuffix(asked.Path, "/"), strings.TrimSuffix(got.Path, "/")
	return was != is && (was == "" || !strings.HasSuffix(is, was))
}

// WithoutQuery returns an address up to its question mark.
func WithoutQuery(address string) string {
	address, _, _ = strings.Cut(address, "?")
	return address
}

// tracking finds a parameter that only says where a reader came from.
var tracking = regexp.MustCompile(`(?i)^((utm|at|ns|mc|mtm|pk|wt)[_.]\w+|fbclid|gclid|ocid|ncid|cmpid|cmp|ito|xtor|smid|maca|traffic_source)=|=(rss\w*|feed|atom)$`)

// WithoutTracking keeps the rest of an address's query, which may name its article.
func WithoutTracking(address string) string {
	address, query, _ := strings.Cut(address, "?")
	kept := slices.DeleteFunc(strings.Split(query, "&"), tracking.MatchString)
	return strings.TrimSuffix(address+"?"+strings.Join(kept, "&"), "?")
}

// searchParameters are the names under which sites take a search. Most others only choose a format or a page.
var searchParameters = []string{"q", "s", "query", "search", "keyword", "keywords"}

// Sought returns what an address seems to search for, or "".
func Sought(address *url.URL) (words string) {
	query := address.Query()
	for _, name := range searchParameters {
		words = cmp.Or(words, query.Get(name))
	}
	return words
}

// Seeking returns an address that searches for another word, or with "" for none.
func Seeking(address, word string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address
	}
	query := u.Query()
	if i := slices.IndexFunc(searchParameters, func(name string) bool { return query.Get(name) != "" }); i >= 0 && word == "" {
		query.Del(searchParameters[i])
	} else if i >= 0 {
		query.Set(searchParameters[i], word)
	}
	u.RawQuery = query.Encode()
	return u.String()
}

// IsDependent reports whether a read is for an application's holders or watches, as in insurer/holders, and not for the application itself.
func IsDependent(application string) bool { return strings.Contains(application, "/") }
