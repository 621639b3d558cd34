package web

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Config is an operator's settings, which docs/SOURCES.md explains. The zero value
// fetches directly from the public web, politely.
type Config struct {
	// Proxy is a URL such as http://user:password@host:3128. It may be a private
	// address. A proxy resolves names itself, so it must itself refuse those that
	// lead somewhere private; addresses spelled out in a URL are still refused here.
	Proxy string `json:"proxy,omitempty" yaml:"proxy,omitempty"`
	// AllowPrivate lets contracts name private addresses, as tests and dev clusters must. Leave it off elsewhere, or any
	// application could read your own network. Not measured, and in no journal entry.
	AllowPrivate bool            `json:"allow_private,omitempty" yaml:"allow_private,omitempty"`
	MaxBytes     int64           `json:"max_bytes,omitempty" yaml:"max_bytes,omitempty"` // lowers the limit for every kind of page
	Timeout      config.Duration `json:"timeout,omitempty" yaml:"timeout,omitempty"`     // for a download, with its redirects; 5 s by default

	// Contact is an address at which a site's owner can reach the operator. It goes in the User-Agent.
	Contact string          `json:"contact,omitempty" yaml:"contact,omitempty"`
	Rate    float64         `json:"rate,omitempty" yaml:"rate,omitempty"`         // requests a second to one site; 2 by default
	MaxRate float64         `json:"max_rate,omitempty" yaml:"max_rate,omitempty"` // the most that its robots.txt can raise that to; 250 by default
	Hosts   map[string]Host `json:"hosts,omitempty" yaml:"hosts,omitempty"`       // by exact name, with the port if addresses state one
}

// A Host holds what an operator has agreed with one host. In its values, ${NAME}
// stands for an environment variable.
type Host struct {
	Headers map[string]string `json:"headers,omitempty" yaml:"headers,omitempty"`
	Query   map[string]string `json:"query,omitempty" yaml:"query,omitempty"`
	// NotSecret names the headers, cookies and parameters that hold no key.
	NotSecret []string `json:"not_secret,omitempty" yaml:"not_secret,omitempty"`
	Rate      float64  `json:"rate,omitempty" yaml:"rate,omitempty"`
	// IgnoreRobots reads what robots.txt forbids. It is off out of respect for the site: turn it on for an API
	// whose owner invites programs. Not measured, and in no journal entry.
	IgnoreRobots bool `json:"ignore_robots,omitempty" yaml:"ignore_robots,omitempty"`
}

const (
	defaultTimeout = 5 * time.Second
	agentName      = "Tallyhall"
)

func (c Config) userAgent() string {
	if c.Contact == "" {
		return agentName + "/1"
	}
	return agentName + "/1 (+" + c.Contact + ")"
}

func (c Config) check() error {
	if c.MaxBytes < 0 || c.Timeout < 0 || c.Rate < 0 || c.MaxRate < 0 {
		return errors.New("web: max_bytes, timeout, rate and max_rate cannot be negative")
	}
	if !httpguts.ValidHeaderFieldValue(c.Contact) {
		return errors.New("web: the contact must be one line, such as mailto:ops@example.com")
	}
	return nil
}

// resolvedHosts returns the hosts by lower-case name, with their variables filled in.
// No error repeats a value.
func (c Config) resolvedHosts() (map[string]Host, error) {
	hosts := map[string]Host{}
	for name, h := range c.Hosts {
		if u, err := url.Parse("https://" + name); err != nil || u.Host != name || h.Rate < 0 {
			return nil, fmt.Errorf("web: hosts: %q must be a name such as api.example.com, with a rate that is not negative", name)
		}
		headers, headersErr := withVariables(h.Headers)
		query, queryErr := withVariables(h.Query)
		if err := errors.Join(headersErr, queryErr); err != nil {
			return nil, fmt.Errorf("web: hosts: %s: %w", name, err)
		}
		for header, value := range headers {
			if !httpguts.ValidHeaderFieldName(header) || !httpguts.ValidHeaderFieldValue(value) {
				return nil, fmt.Errorf("web: hosts: %s: the header %q cannot be sent as it is written", name, header)
			}
		}
		h.Headers, h.Query = headers, query
		hosts[source.Host(name)] = h
	}
	return hosts, nil
}

var variable = regexp.MustCompile(`\$\{\w+\}`)

func withVariables(values map[string]string) (filled map[string]string, err error) {
	filled = map[string]string{}
	for key, value := range values {
		filled[key] = variable.ReplaceAllStringFunc(value, func(reference string) string {
			text := os.Getenv(strings.Trim(reference, "${}"))
			if text == "" {
				err = fmt.Errorf("%s is not set", reference)
			}
			return text
		})
	}
	return filled, err
}
