package contract

import (
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxPatterns    = 16
	maxPatternSize = 200
	// What follows a star is tried at every place in a segment, for every link, by every node.
	maxAfterStars = 256 // bytes, in all patterns
	maxWords      = 16
)

// Articles says which pages of the trusted sites are reports of a subject. Those sites also
// serve comments, search echoes and last year's news, and every honest validator would believe them.
type Articles struct {
	Words       []string  // an entry must have each; "shut|closed" is either
	From, Until time.Time // Until is not included, and is zero if there is no end

	declared [2]time.Time // the dates as its template gives them: see [Articles.holdPeriod]

	prefer   []string // entries with one of these words are fetched first
	patterns []string // each a path, or a whole address
	hosts    []string // on which a bare path applies

	recent *lru.Cache[string, starts] // from its template's [Memory], or nil
}

// articleRules are the expressions that make [Articles].
type articleRules struct {
	patterns, words, prefer, from, until *program
}

func (r *articleRules) programs() []*program {
	if r == nil {
		return nil
	}
	return []*program{r.patterns, r.words, r.prefer, r.from, r.until}
}

func (r *articleRules) fill(s *scope, sources []string) (a *Articles, err error) {
	if r == nil {
		return nil, nil
	}
	a = &Articles{recent: s.terms.template.memory.starts}
	if a.patterns, err = r.patterns.evalTexts(s); err != nil {
		return nil, err
	}
	if len(a.patterns) > maxPatterns || slices.ContainsFunc(a.patterns, isBadPattern) {
		return nil, r.patterns.failure("is not a list of patterns", fmt.Sprintf("give up to %d, such as /news/* or https://www.example.com/news/*/*", maxPatterns))
	}
	if afterStars(a.patterns) > maxAfterStars {
		return nil, r.patterns.failure("is too slow to match", fmt.Sprintf("write at most %d bytes after stars, in all", maxAfterStars))
	}
	if a.Words, err = listWords(r.words, s); err != nil {
		return nil, err
	}
	if a.prefer, err = listWords(r.prefer, s); err != nil {
		return nil, err
	}
	if a.From, err = r.from.evalTime(s); err != nil {
		return nil, err
	}
	if r.until != nil {
		if a.Until, err = r.untilIn(s); err != nil {
			return nil, err
		}
	}
	a.declared = [...]time.Time{a.From, a.Until}
	for _, address := range sources {
		a.hosts = append(a.hosts, bareHost(parseAddress(address).Host))
	}
	return a, nil
}

// holdPeriod widens the dates to all of the period that is asked about, since silence is taken for all of it.
// The two often name the same days, but those of articles are in UTC.
func (a *Articles) holdPeriod(p AskedPeriod) {
	if a == nil || p.IsZero() {
		return
	}
	if p.From.Before(a.From) {
		a.From = p.From.UTC()
	}
	if !a.Until.IsZero() && !p.Until.Before(a.Until) {
		a.Until = p.Until.Add(time.Second).UTC()
	}
}

// FindsArticlesOfPeriod reports whether a template has both a period and articles, whose dates then hold that period.
func (t *Template) FindsArticlesOfPeriod() bool { return t.articles != nil && t.asks.from != nil }

func (r *articleRules) untilIn(s *scope) (time.Time, error) {
	until, err := r.until.evalTime(s)
	if r.until.tree.GetType(r.until.tree.Expr().ID()).Kind() == types.StringKind {
		until = until.Add(day) // "Until the 5th" includes the 5th.
	}
	return until, err
}

func listWords(p *program, s *scope) ([]string, error) {
	if p == nil {
		return nil, nil
	}
	words, err := p.evalTexts(s)
	if len(words) > maxWords || slices.ContainsFunc(words, func(word string) bool { return len(word) > maxPatternSize }) {
		return nil, p.failure("lists too many words", fmt.Sprintf("list up to %d, each of up to %d bytes", maxWords, maxPatternSize))
	}
	return words, err
}

func bareHost(host string) string { return strings.TrimPrefix(source.Host(host), "www.") }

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

func afterStars(patterns []string) (bytes int) {
	for _, pattern := range patterns {
		_, after, _ := strings.Cut(pattern, "*")
		bytes += len(after)
	}
	return bytes
}

// Admits reports whether an address is that of an article: on a trusted host, of the
// template's pattern, and with no query or other part that a server might echo or follow.
func (a *Articles) Admits(address string) bool {
	u := parseAddress(address)
	if a == nil || u == nil || strings.ContainsAny(address, "?# ") || strings.ContainsAny(u.Path, "?#;\\") || isAmbiguous(u.Path) {
		return false
	}
	plain := strings.TrimSuffix(u.Path, "/")
	return path.Clean(plain) == plain && !strings.Contains(strings.ToLower(address), "%2f") && a.fits(u)
}

// ambiguous finds what a server might decode a second time, or trim to a segment of dots.
var ambiguous = regexp.MustCompile(`%([[:xdigit:]]{2}|[uU][[:xdigit:]]{4})|/[. ]* [. ]*(/|$)`)

func isAmbiguous(path string) bool {
	return strings.ContainsAny(path, "% ") && ambiguous.MatchString(path)
}

// Fits is [Articles.Admits] for an address that its own site has listed, and so may have any form.
func (a *Articles) Fits(address string) bool {
	u := parseAddress(address)
	return a != nil && u != nil && a.fits(u)
}

// fits reports whether an address is on a trusted host, and of the template's pattern.
func (a *Articles) fits(u *url.URL) bool {
	plain := strings.TrimSuffix(u.Path, "/")
	return slices.ContainsFunc(a.patterns, func(pattern string) bool {
		host, glob := splitPattern(pattern)
		trusted := host == bareHost(u.Host) || host == "" && slices.Contains(a.hosts, bareHost(u.Host))
		matches, _ := path.Match(strings.TrimSuffix(glob, "/"), plain) // The pattern has been checked.
		return trusted && matches
	})
}

// Dated reports whether an article of this date can be about the subject. One with no date cannot.
func (a *Articles) Dated(t time.Time) bool {
	return a != nil && !t.IsZero() && a.Meets(t, t)
}

// Meets reports whether any time from earliest to latest can be about the subject.
func (a *Articles) Meets(earliest, latest time.Time) bool {
	if isBare(earliest) && !isBare(a.Until) {
		earliest = earliest.Add(-day / 2) // The day begins sooner in the east.
	}
	return !a.Early(latest) && (a.Until.IsZero() || earliest.Before(a.Until))
}

// Early reports whether a date is surely before the first that counts. One with no hour may mean any time of its day,
// which in the west ends up to twelve hours later than in UTC. If the first that counts has no hour either, days are compared.
func (a *Articles) Early(t time.Time) bool {
	if isBare(t) && !isBare(a.From) {
		return !t.Add(day + day/2).After(a.From)
	}
	return t.Before(a.From)
}

// Late reports whether a date is after the last that counts.
func (a *Articles) Late(t time.Time) bool { return !t.IsZero() && !a.Early(t) && !a.Dated(t) }

// Rewritten reports whether an article from before the dates has been changed since they began, as a preview or a running story is.
func (a *Articles) Rewritten(published, changed time.Time) bool {
	return a.Early(published) && !a.Early(changed)
}

func isBare(t time.Time) bool { return t.Equal(t.Truncate(day)) }

// Mentions reports whether a text has all of the words.
func (a *Articles) Mentions(text string) bool { return a.hasWords(searchable(text)) }

// searchedBy reports whether an address searches for one of the words. The name of its parameter
// would not show that: some sites serve their plain feed at ?q=rss.xml.
func (a *Articles) searchedBy(address string) bool {
	u := parseAddress(address)
	return u != nil && slices.ContainsFunc(a.Words, func(word string) bool { return a.mentions(searchable(source.Sought(u)), word) })
}

func (a *Articles) hasWords(normal string) bool {
	return !slices.ContainsFunc(a.Words, func(word string) bool { return !a.mentions(normal, word) })
}

// searchable returns a text as [Articles.mentions] takes it.
func searchable(text string) string { return " " + asWords(text) }

// asWords normalises a text, and parts Latin letters and digits from any other script or symbol beside them. Japanese sets no space before a name.
func asWords(text string) string {
	text = normalise(unaccented(text))
	var parted strings.Builder
	written, last := 0, ' '
	for i, r := range text {
		if r != ' ' && last != ' ' && isInLatinWord(r) != isInLatinWord(last) {
			parted.WriteString(text[written:i])
			parted.WriteByte(' ')
			written = i
		}
		last = r
	}
	if written == 0 {
		return text
	}
	return parted.String() + text[written:]
}

// isInLatinWord takes a character of a normalised text, which has a stop or a dash only in a number.
func isInLatinWord(r rune) bool {
	if r < utf8.RuneSelf {
		return isLetter(byte(r)) || isDigit(byte(r)) || r == '.' || r == '-'
	}
	return unicode.Is(unicode.Latin, r)
}

// These are how addresses spell the letters that are more than a plain one with an accent.
var (
	ligatures = strings.NewReplacer("ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ı", "i")
	umlauts   = strings.NewReplacer("ä", "ae", "ö", "oe", "ü", "ue", "ø", "oe", "å", "aa")
)

// unaccented drops accents, as most addresses do, and the invisible characters that say where a word may break. It makes wide and styled letters plain.
func unaccented(text string) string {
	if isASCII(text) {
		return text
	}
	return ligatures.Replace(norm.NFC.String(strings.Map(func(r rune) rune {
		if '\u0300' <= r && r <= '\u036f' || strings.ContainsRune("\u00ad\u200b\u2060\ufeff", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))))
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}
