package contract

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxPatterns    = 16
	maxPatternSize = 200
	maxWords       = 16
)

// Articles says which pages of the trusted sites are reports of a subject. Those sites also
// serve comments, search echoes and last year's news, and every honest validator would believe them.
type Articles struct {
	Words       []string  // an entry must have each; "shut|closed" is either
	From, Until time.Time // Until is not included, and is zero if there is no end
	Most        int       // to read on one site

	patterns []string // each a path, or a whole address
	hosts    []string // on which a bare path applies
}

// articleRules are the expressions that make [Articles].
type articleRules struct {
	patterns, words, from, until *program
	most                         int
}

func (r *articleRules) programs() []*program {
	if r == nil {
		return nil
	}
	return []*program{r.patterns, r.words, r.from, r.until}
}

func (r *articleRules) fill(s *scope, sources []string) (a *Articles, err error) {
	if r == nil {
		return nil, nil
	}
	a = &Articles{Most: r.most}
	if a.patterns, err = r.patterns.evalTexts(s); err != nil {
		return nil, err
	}
	if len(a.patterns) > maxPatterns || slices.ContainsFunc(a.patterns, isBadPattern) {
		return nil, r.patterns.failure("is not a list of patterns", fmt.Sprintf("give up to %d, such as /news/* or https://www.example.com/news/*/*", maxPatterns))
	}
	if r.words != nil {
		if a.Words, err = r.words.evalTexts(s); err != nil {
			return nil, err
		}
		if len(a.Words) > maxWords {
			return nil, r.words.failure(fmt.Sprintf("lists %d words", len(a.Words)), fmt.Sprintf("list up to %d", maxWords))
		}
	}
	if a.From, err = r.from.evalTime(s); err != nil {
		return nil, err
	}
	if r.until != nil {
		if a.Until, err = r.until.evalTime(s); err != nil {
			return nil, err
		}
		if r.until.tree.GetType(r.until.tree.Expr().ID()).Kind() == types.StringKind {
			a.Until = a.Until.Add(day) // "Until the 5th" includes the 5th.
		}
	}
	for _, address := range sources {
		a.hosts = append(a.hosts, bareHost(parseAddress(address).Host))
	}
	return a, nil
}

func bareHost(host string) string { return strings.TrimPrefix(strings.ToLower(host), "www.") }

// splitPattern returns no host for a bare path.
func splitPattern(pattern string) (host, glob string) {
	_, rest, whole := strings.Cut(pattern, "://")
	if !whole {
		return "", pattern
	}
	host, glob, _ = strings.Cut(rest, "/")
	return bareHost(host), "/" + glob
}

func isBadPattern(pattern string) bool {
	_, glob := splitPattern(pattern)
	_, err := path.Match(glob, "")
	return err != nil || len(pattern) > maxPatternSize || !strings.HasPrefix(glob, "/")
}

// Admits reports whether an address is that of an article: on a trusted host, of the
// template's pattern, and with no query or other part that a server might echo or follow.
func (a *Articles) Admits(address string) bool {
	u := parseAddress(address)
	if a == nil || u == nil || strings.ContainsAny(address, "?#") || strings.ContainsAny(u.Path, "?#;\\% ") {
		return false
	}
	plain := strings.TrimSuffix(u.Path, "/")
	if path.Clean(plain) != plain || strings.Contains(strings.ToLower(address), "%2f") {
		return false
	}
	return slices.ContainsFunc(a.patterns, func(pattern string) bool {
		host, glob := splitPattern(pattern)
		trusted := host == bareHost(u.Host) || host == "" && slices.Contains(a.hosts, bareHost(u.Host))
		matches, _ := path.Match(strings.TrimSuffix(glob, "/"), plain) // The pattern has been checked.
		return trusted && matches
	})
}

// Dated reports whether an article of this date can be about the subject. One with no date cannot.
func (a *Articles) Dated(t time.Time) bool {
	return a != nil && !t.IsZero() && !t.Before(a.From) && (a.Until.IsZero() || t.Before(a.Until))
}

// Pick returns the entries of one site's indexes that are worth reading, newest first.
// An entry with no date comes last; the article itself must then have one.
func (a *Articles) Pick(entries []source.Entry) []source.Entry {
	picked := slices.DeleteFunc(slices.Clone(entries), func(e source.Entry) bool {
		return !e.Date.IsZero() && !a.Dated(e.Date) || !a.Admits(e.URL) || !a.mentioned(e)
	})
	slices.SortStableFunc(picked, func(x, y source.Entry) int { return cmp.Or(y.Date.Compare(x.Date), strings.Compare(x.URL, y.URL)) })
	var distinct []source.Entry
	for _, e := range picked {
		if len(distinct) < a.Most && !slices.ContainsFunc(distinct, func(d source.Entry) bool { return d.URL == e.URL }) {
			distinct = append(distinct, e)
		}
	}
	return distinct
}

// mentioned looks for each word at the start of one of the entry's, so "clos" finds
// "closed" and "closure", and "port" does not find "report". A script without spaces has no starts.
func (a *Articles) mentioned(e source.Entry) bool {
	text := " " + normalise(e.Title+" "+e.Summary+" "+parseAddress(e.URL).Path)
	found := func(word string) bool {
		word = normalise(word)
		if word != "" && word[0] < 0x80 {
			word = " " + word
		}
		return strings.Contains(text, word)
	}
	for _, choices := range a.Words {
		if !slices.ContainsFunc(strings.Split(choices, "|"), found) {
			return false
		}
	}
	return true
}
