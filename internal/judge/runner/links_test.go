package runner

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestALinkedNameIsNoGroundForAReport(t *testing.T) {
	prose := strings.Repeat("<p>The harbour is the largest on this coast, and handles most of the grain of the region.</p>", 4)
	markup := `<meta property="article:published_time" content="2027-01-04"><article><h1>A gale at Kessa</h1>` + prose +
		`<h3><a href=/news/old>Kessa Shut</a></h3>` + prose + `</article>`
	call := &judge.Call{Template: asking("bool"), Page: judge.Page{Text: web.Parse(source.Request{}, []byte(markup), "text/html").Text}}
	for quote, reports := range map[string]bool{"Kessa Shut": false, "kessa shut.": false, "(link) Kessa Shut": false, "Kessa": true, "Kessa Shut The harbour is": true} {
		_, err := parseReading(`{"answer": {"length": true}, "quote": "`+quote+`"}`, call)
		if (err == nil) != reports || err != nil && !errors.Is(err, judge.ErrMalformed) {
			t.Errorf("%q gives %v", quote, err)
		}
	}
}
