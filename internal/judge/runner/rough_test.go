package runner_test

import (
	"fmt"
	"regexp"
	"testing"
)

// The threshold is 48 hours. Each paper has an article on each day from Monday.
func TestARoughFigureDoesNotReplaceTheExactOneThatItRounds(t *testing.T) {
	figure := regexp.MustCompile(`closed for (?:about |roughly )?(\d+) hours`)
	for _, c := range []struct {
		says []string
		want string
	}{
		{[]string{"47", "about 50"}, conflict},
		{[]string{"53", "roughly 48"}, conflict},
		{[]string{"47", "about 50", "about 50"}, conflict},
		{[]string{"20", "about 53"}, paid},
		{[]string{"47", "53"}, paid},
		{[]string{"47", "53", "about 53"}, paid},
		{[]string{"about 47", "53"}, paid},
	} {
		t.Run(fmt.Sprint(c.says), func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.thinkSo(func(page, _ string) (string, error) {
				m := figure.FindStringSubmatch(page)
				return fmt.Sprintf(`{"answer": {"closed": true, "hours": %s}, "quote": %q}`, m[1], m[0]), nil
			})
			for _, site := range twoPapers {
				var items []item
				for i, hours := range c.says {
					path, published := fmt.Sprint("/news/", i), fmt.Sprintf("2020-01-%dT09:00:00Z", 13+i)
					s.serve(site+path, article(published, "The port of Kessa was closed for "+hours+" hours."))
					items = append([]item{{path, "Kessa", published}}, items...)
				}
				s.feed(site, items...)
			}
			s.expect(hearing{}, c.want)
		})
	}
}
