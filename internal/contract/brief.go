package contract

import (
	"fmt"
	"net/netip"
	"net/url"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/traits"
	"golang.org/x/net/publicsuffix"
)

const (
	maxSources = 16
	maxURL     = 2000
	maxPrompt  = 32 << 10
)

// A Brief tells a validator what to read and what to ask.
type Brief struct {
	Prompt  string
	Sources []string // URLs, each on a different site; callers must not modify it
	Quorum  int      // how many sources must support an answer
}

type briefOrError struct {
	Brief
	err error
}

// A promptPart is plain text, followed by the value of a {{ hole }} if any.
type promptPart struct {
	text string
	hole *program
}

// Brief returns the case's prompt and sources. They are worked out on first
// use, because only the few validators who judge a question need them.
func (c *Case) Brief() (Brief, error) {
	c.once.Do(func() {
		b, err := c.Template().brief(c.scope())
		c.brief = &briefOrError{b, err}
	})
	return c.brief.Brief, c.brief.err
}

func (t *Template) brief(s *scope) (Brief, error) {
	sources, err := t.listSources(s)
	if err != nil {
		return Brief{}, err
	}
	quorum := int64(len(sources)/2 + 1)
	if t.quorum != nil {
		if quorum, err = t.quorum.evalInt(s); err != nil {
			return Brief{}, err
		}
		if quorum < 1 || quorum > int64(len(sources)) {
			return Brief{}, t.quorum.failure(fmt.Sprintf("is %d", quorum), fmt.Sprintf("ask for 1 to %d sources", len(sources)))
		}
	}
	prompt, err := t.fillPrompt(s)
	if err != nil {
		return Brief{}, err
	}
	return Brief{Prompt: prompt, Sources: sources, Quorum: int(quorum)}, nil
}

func (t *Template) listSources(s *scope) ([]string, error) {
	v, err := t.sources.eval(s)
	if err != nil {
		return nil, err
	}
	list := v.(traits.Lister)
	if n := length(list); n < 1 || n > maxSources {
		return nil, t.sources.failure(fmt.Sprintf("lists %d sources", n), fmt.Sprintf("list 1 to %d", maxSources))
	}
	var sources []string
	sites := make(map[string]bool)
	for _, item := range items(list) {
		source, _ := item.(types.String)
		host, ok := hostOf(string(source))
		if !ok {
			bad := notAnAddress(string(source))
			return nil, t.sources.failure(bad.Problem, bad.Fix)
		}
		site := siteOf(host)
		if sites[site] {
			return nil, t.sources.failure("two sources are on "+quote(site), "give each site once, so that none counts twice toward the quorum")
		}
		sites[site] = true
		sources = append(sources, string(source))
	}
	return sources, nil
}

func (t *Template) fillPrompt(s *scope) (string, error) {
	var prompt []byte
	for _, part := range t.prompt {
		prompt = append(prompt, part.text...)
		if part.hole == nil {
			continue
		}
		v, err := part.hole.eval(s)
		if err != nil {
			return "", err
		}
		if text, ok := v.(types.String); ok {
			prompt = append(prompt, text...)
		} else {
			prompt = appendJSON(prompt, v)
		}
		if len(prompt) > maxPrompt {
			return "", tooLarge("prompt", maxPrompt)
		}
	}
	return strings.TrimSpace(string(prompt)), nil
}

// hostOf returns the host, with any port, of an http or https URL.
func hostOf(address string) (string, bool) {
	u, err := url.Parse(address)
	if err != nil || len(address) > maxURL || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return "", false
	}
	return u.Host, true
}

// siteOf names a host's owner as well as a URL can: news.example.com and
// www.example.com are one site. Bare addresses are told apart by port as well.
func siteOf(host string) string {
	name := strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
	if _, err := netip.ParseAddr(name); err == nil || name == "localhost" {
		return host
	}
	if site, err := publicsuffix.EffectiveTLDPlusOne(name); err == nil {
		return site
	}
	return name
}
