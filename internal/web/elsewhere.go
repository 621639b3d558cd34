package web

import (
	"cmp"
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

var errMoved = errors.New("it sends its readers on to another address")

// refresh reads a delay in seconds and an address, as in "0; url=/new".
var refresh = regexp.MustCompile(`(?i)^\s*(\d*)[\d.]*\s*[;,\s]\s*(?:url\s*=\s*)?['"]?([^'"]*)`)

// folderIndex finds the ends by which the names of one folder's page differ.
var folderIndex = regexp.MustCompile(`(?i)/((index|default)\.\w+)?$`)

// showsAnother reports whether a person would be shown another page, after this one or within it, that may have what this one lacks.
// It is an error if nobody would have the time to read this one.
func showsAnother(a article.Article, address string) (bool, error) {
	const atOnce, soon = 1, 30 // seconds
	own, err := url.Parse(address)
	if err != nil {
		own = new(url.URL)
	}
	if match := refresh.FindStringSubmatch(a.Refresh); match != nil {
		delay, _ := strconv.Atoi(match[1])
		to, err := own.Parse(strings.TrimSpace(match[2]))
		isSame := func(to *url.URL) bool {
			if delay > atOnce {
				return to.Path == own.Path || to.RawQuery == own.RawQuery && folderIndex.ReplaceAllString(to.Path, "") == folderIndex.ReplaceAllString(own.Path, "")
			}
			return cmp.Or(to.Path, "/") == cmp.Or(own.Path, "/") && to.RawQuery == own.RawQuery
		}
		switch {
		case err != nil || delay > soon || source.Host(to.Host) == source.Host(own.Host) && isSame(to):
		case delay <= atOnce:
			return false, errMoved
		default:
			return true, nil
		}
	}
	return slices.ContainsFunc(a.Frames, func(frame string) bool { return mayHoldTheMatter(frame, own, len(a.Text)) }), nil
}

// sideshow finds the frames of players, logos, maps, social buttons, captchas, adverts and counters.
var sideshow = regexp.MustCompile(`(?i)youtube|youtu\.be|vimeo|dailymotion|brightcove|soundcloud|spotify|player|video|/maps\b|//maps\.|openstreetmap|` +
	`facebook\.com/[^?]*(like|share)|widgets\.wp\.com|addthis|disqus|captcha|googletagmanager|doubleclick|googlesyndication|adsystem|advert|[/.]ads?[/.]|\.(svg|swf|mp[34])\b`)

// mayHoldTheMatter doubts only a page that says little itself, since most pages have some frame, and one that is doubted can never be silent.
func mayHoldTheMatter(frame string, own *url.URL, textBytes int) bool {
	const besideOwn, besideAny = 1200, 300
	to, err := own.Parse(frame)
	if err != nil || sideshow.MatchString(frame) || to.Scheme == "about" || to.Scheme == "javascript" {
		return false
	}
	isOwn := source.Site(to.String()) == source.Site(own.String()) || strings.Contains(strings.ToLower(frame), ".pdf") || to.Host == "docs.google.com"
	return textBytes <= besideAny || isOwn && textBytes <= besideOwn
}
