package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A recording is a stub model that is asked only once.
type recording struct {
	server *Server
	text   string
}

func (r *recording) Complete(_ context.Context, request model.Request) (model.Reply, error) {
	if r.text == "" {
		p, _ := readPrompt(request.Material)
		r.text, _, _ = r.server.answer(0, 1, p)
	}
	return model.Reply{Text: r.text}, nil
}

// BenchmarkOneReading is what a validator computes for each of the lab's pages: its text, its rest, the prompt and the reply.
// It prints a sum of all those, which a change for speed must leave as it is.
func BenchmarkOneReading(b *testing.B) {
	type reading struct {
		request source.Request
		html    []byte
		cues    contract.Cues
		call    judge.Call
		model   recording
	}
	s := New(world.New(calm()))
	readings := make([]reading, 600)
	for n := range readings {
		section, name := world.Sections[n%4], []string{"port_closure", "flight_delay", "wildfire_order", "outage_cause"}[n%4]
		asked, address := firstCaseOf(b, name), fmt.Sprintf("%s/%s/kessa/storm-%d", s.world.Sites()[n%3], section, n)
		brief, _ := asked.Brief()
		page, _ := world.ParseURL(address)
		var html bytes.Buffer
		writePage(&html, &calm().Web, page.Site, s.world.Published(page, 0), dice.New(int64(n)), time.Unix(0, 0))
		call := judge.Call{Template: asked.Template(), Prompt: brief.Prompt, Today: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC), Page: judge.Page{URL: address}}
		readings[n] = reading{brief.Request(0), html.Bytes(), asked.Cues(nil), call, recording{server: s}}
		readings[n].request.URL = address
	}
	read := func(r *reading) (page source.Page, rest string, reply judge.Reply) {
		page = web.Parse(r.request, r.html, "text/html; charset=utf-8")
		rest, _ = evidence.Rest(&page, r.cues, false)
		r.call.Page.Text = page.Text
		reply, _, err := runner.Ask(b.Context(), &r.model, &r.call)
		if err != nil {
			b.Fatal(err)
		}
		return page, rest, reply
	}
	sum := sha256.New()
	for n := range readings {
		page, rest, reply := read(&readings[n])
		fmt.Fprintln(sum, page.Text, page.RestLines, page.Cut, rest, reply.Answer, reply.Passage)
	}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		read(&readings[n%len(readings)])
	}
	b.Logf("the sum is %.8x", sum.Sum(nil))
}
