package article

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A wall or a shell has little to say. A page with more is taken for a page,
// whatever it mentions, so that an article about captchas can be read.
const (
	maxWall  = 1200 // bytes of text
	maxShell = 300
)

// wallMarks are in the challenges of the usual vendors, and not in the pages that they guard.
var wallMarks = []string{
	"_cf_chl_opt", "cf-browser-verification", "cf-error-details", "captcha-delivery.com/c", `id="px-captcha"`, "Incapsula incident ID",
	"gokuProps", "anubis_challenge", "sucuri_cloudproxy_js", "errors.edgesuite.net", "ddos-guard/js-challenge", "/showcaptcha",
}

var wallTitles = []string{
	"just a moment", "access denied", "attention required", "403 forbidden", "forbidden", "security check", "request rejected",
	"one more step", "pardon our interruption", "before you continue", "captcha", "too many requests",
}

var (
	paywallTitles  = []string{"sign in", "log in", "login"}
	paywallPhrases = []string{"subscribe to continue reading", "sign in to continue", "log in to continue"}
)

var wallPhrases = anyOf(
	"you are human", "you are a human", "you're human", "you’re human", "not a robot", "are you a robot", "you were a bot", "human verification",
	"checking your browser", "verifying your browser", "enable javascript and cookies", "unusual traffic from", "complete the captcha",
	"complete the security check", "you have been blocked", "access to this page has been denied", "permission to access this",
	"not available in your region", "unavailable in most european",
	"kein roboter", "pas un robot", "eres un robot", "não é um robô", "вы не робот", "人机验证", "ロボットではありません",
)

func anyOf(phrases ...string) *dfa.Regexp {
	return dfa.MustCompile(`\Q` + strings.Join(phrases, `\E|\Q`) + `\E`)
}

// hasMark looks first for the part of one from its first rare byte, since a search halts wherever the first byte is found.
func hasMark(page []byte, mark string) bool {
	rare := strings.TrimLeftFunc(mark, unicode.IsLower)
	return bytes.Contains(page, []byte(rare)) && bytes.Contains(page, []byte(mark))
}

// An apology for an outage, or a demand for consent, may come with HTTP 200. An article with a date may speak of either.
var (
	outageTitles = []string{
		"service unavailable", "service temporarily unavailable", "temporarily unavailable", "503 service unavailable", "bad gateway", "502 bad gateway",
		"gateway timeout", "504 gateway timeout", "internal server error", "500 internal server error", "server error", "application error", "database error",
		"error", "something went wrong", "maintenance", "maintenance mode", "site maintenance", "under maintenance", "down for maintenance", "wartungsarbeiten",
	}
	outagePhrases = dfa.MustCompile(`\b(site|website|server|page|we)( is|['’]s| are|['’]re) (currently |temporarily |briefly )?` +
		`(down|offline|unavailable|under maintenance|undergoing|experiencing technical|having technical|performing (some |scheduled )?maintenance)|` +
		`\b(we|site)( will|['’]ll) be (right )?back|unavailable for scheduled maintenance|try again (later|shortly|in a )|error establishing a database|an (unexpected )?error (has )?occurred`)
	consentPhrases = []string{"we value your privacy", "your privacy choices", "we and our partners", "store and/or access information"}
)

var (
	shellPhrases = []string{"enable javascript", "requires javascript", "javascript is required", "javascript is disabled", "turn on javascript", "javascript enabled"}
	waiting      = dfa.MustCompile(`(?m)^(loading|please wait|redirecting)[\pL ]{0,30}(\.\.\.|…)$|^loading\.?$|\{\{.*\}\}`)
	emptyMount   = dfa.MustCompile(`id=` + mountNames + `["']?[^<>]*>\s*</|<app-root[^<>]*>\s*</`)
	namesMount   = dfa.MustCompile(`^` + mountNames)
)

const mountNames = `["']?(root|app|__next|__nuxt|___gatsby)`

// hasEmptyMount looks first at what follows each equals sign, which spares most pages a search through every byte.
func hasEmptyMount(page []byte) bool {
	for value := range bytes.SplitSeq(page, []byte("=")) {
		if namesMount.Match(value) {
			return emptyMount.Match(page)
		}
	}
	return hasMark(page, "app-root") && emptyMount.Match(page)
}

var beginsAsWaiting = dfa.MustCompile(`^(?i:lo|pl|re)`)

// mayBeWaiting spares nearly every line the lower case and the search that [waiting] needs.
func mayBeWaiting(line []byte) bool {
	return beginsAsWaiting.Match(line) || bytes.IndexByte(line, '{') >= 0 || bytes.IndexByte(line, '\n') >= 0
}

// obstacle returns the reason why a page's text is not what its address stands
// for. A model would call such a text silent, and silence can deny a claim.
func (o *outline) obstacle(page []byte, headline, text string) error {
	if len(text) > maxWall {
		return nil
	}
	body := strings.ToLower(text)
	if o.headline < 0 {
		body = strings.ToLower(strings.TrimPrefix(text, headline))
	}
	says := func(phrase string) bool { return strings.Contains(body, phrase) }
	// Anyone can write a vendor's mark under a report. A wall has no date, and takes no comments.
	mayBeWall := !o.isDated && !o.takesComments()
	has := func(mark string) bool { return mayBeWall && hasMark(page, mark) }
	ownTitle, pageTitle := bareTitle(headline), bareTitle(o.head.title)
	isTitle := func(title string) bool { return title == ownTitle || title == pageTitle }
	isBare := len(text) == len(headline)
	switch {
	case slices.ContainsFunc(wallTitles, isTitle) || wallPhrases.MatchString(body) || slices.ContainsFunc(wallMarks, has):
		return source.BotWall
	case slices.ContainsFunc(paywallTitles, isTitle) || slices.ContainsFunc(paywallPhrases, says):
		return source.Paywall
	case !o.isDated && (slices.ContainsFunc(outageTitles, isTitle) || outagePhrases.MatchString(body)):
		return source.Unreachable
	case !o.isDated && slices.ContainsFunc(consentPhrases, says):
		return source.BotWall
	case strings.TrimSpace(body) == "" || isBare && o.head.scripts:
		return source.EmptyShell
	case len(body) <= maxShell && (slices.ContainsFunc(shellPhrases, says) || o.head.scripts && (waiting.MatchString(body) || hasEmptyMount(page))):
		return source.EmptyShell
	}
	return nil
}

func bareTitle(title string) string {
	title, _, _ = strings.Cut(strings.ToLower(title), " | ")
	title, _, _ = strings.Cut(title, " - ")
	return strings.TrimRight(title, ".…!")
}
