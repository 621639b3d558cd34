package web

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// addKeys gives a request its host's headers and parameters. Every hop of a
// redirect is a new request, so they follow none to another host.
func (f *Fetcher) addKeys(request *http.Request) {
	h := f.hosts[request.URL.Host]
	if request.URL.Scheme != "https" && !f.allowPrivate {
		return // Anyone on the way could read them.
	}
	for name, value := range h.Headers {
		request.Header.Set(name, value)
	}
	for _, name := range slices.Sorted(maps.Keys(h.Query)) {
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&"+url.QueryEscape(name)+"="+url.QueryEscape(h.Query[name]), "&")
	}
}

// withoutKeys removes a host's parameters from an address to which it redirects.
func (f *Fetcher) withoutKeys(host string, to *url.URL) {
	parameters := slices.DeleteFunc(strings.Split(to.RawQuery, "&"), func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		_, isKey := f.hosts[host].Query[name]
		return isKey
	})
	to.RawQuery = strings.Join(parameters, "&")
}

// A redactor removes keys from what a host sends back. Sites echo them in errors,
// links and redirects, and a passage or an address that a seat cites goes on the log.
type redactor []string

const redacted = "redacted"

// ordinaryHeaders hold no secret, and their values may well be in a page.
var ordinaryHeaders = []string{"Accept", "Accept-Language", "User-Agent", "From", "Referer"}

func newRedactor(h Host) (r redactor) {
	const shortestKey = 8
	values := slices.Collect(maps.Values(h.Query))
	for name, value := range h.Headers {
		if !slices.Contains(ordinaryHeaders, http.CanonicalHeaderKey(name)) {
			values = append(values, value)
		}
	}
	for _, value := range values {
		// The key in "Bearer KEY" or "session=KEY; theme=dark" is echoed alone.
		for key := range strings.FieldsFuncSeq(value, func(r rune) bool { return r == ' ' || r == ';' || r == '=' }) {
			if len(key) >= shortestKey {
				r = append(r, key, url.QueryEscape(key), strings.ReplaceAll(key, "/", `\/`))
			}
		}
	}
	return r
}

func (r redactor) redact(text string) string {
	for _, key := range r {
		text = strings.ReplaceAll(text, key, redacted)
	}
	return text
}

func (r redactor) redactPage(page source.Page) source.Page {
	if len(r) == 0 {
		return page
	}
	page.Headline, page.Text, page.Rest, page.Detail = r.redact(page.Headline), r.redact(page.Text), r.redact(page.Rest), r.redact(page.Detail)
	r.redactValue(page.Values)
	for _, entries := range [][]source.Entry{page.Entries, page.Indexes} {
		for i, e := range entries {
			e.URL, e.Title, e.Summary = r.redact(e.URL), r.redact(e.Title), r.redact(e.Summary)
			entries[i] = e
		}
	}
	return page
}

// redactValue changes arrays and objects in place.
func (r redactor) redactValue(value any) any {
	switch value := value.(type) {
	case string:
		return r.redact(value)
	case []any:
		for i, item := range value {
			value[i] = r.redactValue(item)
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			member := value[name]
			delete(value, name)
			value[r.redact(name)] = r.redactValue(member)
		}
	}
	return value
}

func (f *Fetcher) redactorOf(address *url.URL) redactor {
	return newRedactor(f.hosts[address.Host])
}
