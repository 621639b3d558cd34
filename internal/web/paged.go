package web

import (
	"cmp"
	"net/url"
	"regexp"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const pageWords = `(?:page|paged|pg|pagenum|page_?no|seite|pagina|strona|sayfa)`

var (
	mayBePage   = dfa.MustCompile(`\D[12](\.\w+|/)?($|[&#?])`)
	pageInQuery = dfa.MustCompile(`(?i)^` + pageWords + `$`)
	namedPage   = dfa.MustCompile(`(?i)[-_/,]` + pageWords + `[-_/]?(\d{1,3})$`)
	barePage    = regexp.MustCompile(`^[-_/,]p?2$`)
	pathEnd     = dfa.MustCompile(`(/index)?\.[a-z]{3,5}$|/$`)
)

// otherPage returns a link to another page of the same article, or nil. That is its own address, but for a page's number.
func otherPage(links []article.Link, own, base *url.URL) *url.URL {
	var stem, query, number string
	resolved := 0
	for _, l := range links {
		if !l.IsNext && !l.IsPager && !(strings.ContainsAny(l.Address, "12") && mayBePage.MatchString(l.Address)) || resolved == maxResolved {
			continue
		}
		if resolved++; resolved == 1 {
			stem, query, number = splitPage(own)
		}
		to := fetchable(base, l.Address)
		if to == nil || source.SiteOf(to) != source.SiteOf(own) {
			continue
		}
		toStem, toQuery, toNumber := splitPage(to)
		added, isLonger := strings.CutPrefix(toStem, stem)
		switch {
		case toStem == stem && toQuery == query && toNumber != number,
			toStem == stem && l.IsNext && len(to.Query()) > len(own.Query()),
			toStem == stem && turnsPage(l, parametersOf(own), parametersOf(to)),
			isLonger && toQuery == query && barePage.MatchString(added) && (l.IsNext || added[0] != '-'): // "-2" also tells two posts of one title apart.
			return to
		}
	}
	return nil
}

// turnsPage reports whether a link to a page's own path leads on, and keeps its query but for a count from the start.
func turnsPage(l article.Link, own, to url.Values) bool {
	for name := range own {
		was, is := own.Get(name), to.Get(name)
		if countsOn := (was == "0" || was == "1") && countIn(is) > countIn(was); was != is && !countsOn {
			return false
		}
	}
	for name := range to {
		isSecond := (name == "p" || pageInQuery.MatchString(name)) && to.Get(name) == "2"
		if to.Get(name) != own.Get(name) && (l.IsPager || l.IsNext || isSecond) {
			return true
		}
	}
	return false
}

func parametersOf(address *url.URL) url.Values {
	parameters, _ := url.ParseQuery(strings.TrimPrefix(source.WithoutTracking("?"+address.RawQuery), "?")) // What is malformed is left out.
	return parameters
}

// splitPage takes a page's number out of an address.
func splitPage(address *url.URL) (stem, query, number string) {
	stem = pathEnd.ReplaceAllString(address.Path, "")
	if match := namedPage.FindStringSubmatch(stem); match != nil {
		stem, number = strings.TrimSuffix(stem, match[0]), match[1]
	}
	parameters := parametersOf(address)
	for name, values := range parameters {
		if pageInQuery.MatchString(name) {
			number = max(number, values[0])
			delete(parameters, name)
		}
	}
	return stem, parameters.Encode(), cmp.Or(number, "1")
}
