package web

import (
	"bytes"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// What a reply's headers say against taking it for the whole page as it is now.

var (
	nextPage     = regexp.MustCompile(`(?i);\s*rel\s*=\s*("([^"]*\s)?|'?)next(["'\s;,]|$)`) // in a Link header (RFC 8288)
	contentRange = regexp.MustCompile(`(\d+)-(\d+)/(\d+)`)
)

func goesOn(header http.Header) bool {
	if match := contentRange.FindStringSubmatch(header.Get("Content-Range")); match != nil && countIn(match[2])-countIn(match[1])+1 < countIn(match[3]) {
		return true
	}
	for name, values := range header {
		if endsIn(name, "nextpage", "hasmore", "hasnext", "nextcursor", "nextpagetoken", "continuation") && !slices.Contains([]string{"", "0", "-1", "false", "no", "none", "null"}, strings.ToLower(values[0])) {
			return true
		}
	}
	if stated := header.Get("X-Pagination"); stated != "" {
		if _, isFirst, _ := jsonFeed([]byte(stated)); isFirst { // What is no JSON says nothing.
			return true
		}
	}
	return countUnder(header, "totalpages", "pagecount", "lastpage") > 1 || slices.ContainsFunc(header.Values("Link"), nextPage.MatchString)
}

// statedRows returns how many there are on all pages, or 0.
func statedRows(header http.Header) int64 {
	return countUnder(header, "xtotal", "wptotal", "paginationtotal", "totalcount", "totalitems", "totalrecords", "totalresults")
}

func countUnder(header http.Header, endings ...string) (most int64) {
	for name, values := range header {
		if endsIn(name, endings...) {
			most = max(most, countIn(values[0]))
		}
	}
	return most
}

// isUsual has the headers that nearly every reply has, and that say nothing of other pages.
var isUsual = map[string]bool{
	"Content-Type": true, "Content-Length": true, "Content-Encoding": true, "Date": true, "Server": true, "Cache-Control": true, "Etag": true, "Last-Modified": true, "Vary": true,
}

// endsIn goes by the last words of a header's name, since each service has a prefix of its own.
func endsIn(name string, endings ...string) bool {
	if isUsual[name] {
		return false
	}
	name = keySeparators.Replace(strings.ToLower(name))
	return slices.ContainsFunc(endings, func(ending string) bool { return strings.HasSuffix(name, ending) })
}

// lacksRows reports whether JSON or lines of text have no room for as many rows as were stated. Under a selector, that counts them.
func lacksRows(body []byte, stated int64) bool {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff")))
	if stated == 0 || bytes.HasPrefix(body, []byte("<")) {
		return false
	}
	var value any
	if bound.JSON(body) != nil || json.Unmarshal(body, &value) != nil {
		return int64(1+bytes.Count(body, []byte("\n"))) < stated
	}
	return int64(mostRows(value)) < stated
}

// mostRows returns the size of the largest list or object that is not within one of several rows.
func mostRows(value any) int {
	list, isList := value.([]any)
	if len(list) == 1 {
		return max(mostRows(list[0]), 1)
	} else if isList {
		return len(list)
	}
	members, _ := value.(map[string]any)
	most := len(members)
	for _, member := range members {
		most = max(most, mostRows(member))
	}
	return most
}

// countIn returns 0 for what is no number, and the limit for one that is too large.
func countIn(text string) int64 {
	n, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 32)
	return n
}

var (
	staleWarning = regexp.MustCompile(`(^|, *)11[012] `)
	// A cache may report under any name. These are its words for an old copy. In Cache-Status, "fwd=stale" says that it asked for a new one.
	staleStatus = regexp.MustCompile(`stale($|[^a-z])|\bupdating\b|refresh_fail`)
	noStatus    = regexp.MustCompile(`control|tag|key`)
	renewed     = strings.NewReplacer("stale-while-revalidate", "", "stale-if-error", "", "fwd=stale", "")
	overdue     = regexp.MustCompile(`\bttl=-(\d+)`) // in Cache-Status (RFC 9211)
	neverFresh  = regexp.MustCompile(`no-(cache|store)($|[^=])`)
	lifetimes   = []*regexp.Regexp{regexp.MustCompile(`s-maxage="?(\d+)`), regexp.MustCompile(`max-age="?(\d+)`)}
)

const (
	renewalGrace = 10 * time.Minute // caches serve the old copy while they fetch the new
	unknownGrace = 24 * time.Hour   // for a lifetime that only the cache was told, or a clock that is wrong
)

// isStale reports whether a cache says that it could not renew a copy, or that copy is far past its lifetime (RFC 9111, 4.2).
func isStale(header http.Header, now time.Time) bool {
	all := func(name string) string { return strings.ToLower(strings.Join(header[name], ", ")) }
	if staleWarning.MatchString(all("Warning")) || saysStale(header) {
		return true
	}
	if match := overdue.FindStringSubmatch(all("Cache-Status")); match != nil && secondsIn(match[1]) > renewalGrace {
		return true
	}
	stated, _, _ := strings.Cut(header.Get("Age"), ",")
	age, control := secondsIn(stated), all("Cache-Control")
	sent, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		sent = now
	}
	lifetime, isStated := lifetimeOf(header.Get("Expires"), sent, all("Cdn-Cache-Control"), all("Surrogate-Control"), control)
	switch {
	case lifetime == 0 && strings.Contains(control, "must-revalidate"):
		return false // Hosts that purge their caches at each change give any age, with this promise to serve nothing stale.
	case !isStated:
		return age > unknownGrace
	}
	return age-lifetime > renewalGrace || max(now.Sub(sent), 0)-lifetime > unknownGrace
}

// saysStale reports whether any cache on the way says that it has sent an old copy.
func saysStale(header http.Header) bool {
	for name, values := range header {
		if isUsual[name] || !strings.Contains(strings.ToLower(name), "cache") || noStatus.MatchString(strings.ToLower(name)) {
			continue
		}
		status := strings.ToLower(strings.Join(values, ", "))
		if hasFailed := strings.Contains(status, "fwd-status=5"); !hasFailed {
			status = renewed.Replace(status)
		}
		if staleStatus.MatchString(status) {
			return true
		}
	}
	return false
}

// lifetimeOf takes the first that is stated. A CDN's own goes before a browser's (RFC 9213).
func lifetimeOf(expires string, sent time.Time, controls ...string) (_ time.Duration, isStated bool) {
	for _, control := range controls {
		for _, directive := range lifetimes {
			if match := directive.FindStringSubmatch(control); match != nil {
				return secondsIn(match[1]), true
			}
		}
	}
	if expires == "" {
		return 0, slices.ContainsFunc(controls, neverFresh.MatchString)
	}
	end, _ := http.ParseTime(expires) // What is no date is in the past.
	return max(end.Sub(sent), 0), true
}

func secondsIn(text string) time.Duration { return time.Duration(countIn(text)) * time.Second }
