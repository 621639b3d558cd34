package sim

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestVagueReportsPayOnlyWhatTheyProve(t *testing.T) {
	s := parse(string(must(os.ReadFile("../../../scenarios/extra/vague.yaml"))))
	r := play(t, must(s.With(scenario.Overrides{Validators: 25, Rate: 30, Duration: 20 * time.Second})), options())
	if len(r.Missed) > 0 {
		t.Errorf("missed %v", r.Missed)
	}
	if r.VagueClaims < r.Questions/10 || *r.VagueUnresolvedShare == 0 {
		t.Errorf("of %d claims, %d were vague, and a share of %v of those were unresolved", r.Questions, r.VagueClaims, *r.VagueUnresolvedShare)
	}
}

// The simulator skips the HTML, the prompt and the runner. That is fair only if a real runner makes the same of a vague page.
func TestARealRunnerReadsAVaguePageAlike(t *testing.T) {
	s := scenario.Default()
	s.Web, s.Models = scenario.Web{Rate: 1000, Sources: 3, Undated: 0.2, RoughlyDated: 0.8, Approximate: 0.5}, scenario.Models{Families: 1, Slots: 8}
	w, listener := world.New(s), must(net.Listen("tcp", "127.0.0.1:0"))
	go server.New(w).Serve(t.Context(), listener)
	address := "http://" + listener.Addr().String()
	fetcher, stub := must(web.New(server.WebConfig(address, 0))), must(model.New(server.ModelConfig(address, 0)))
	defer fetcher.Close()
	defer stub.Close()
	for i, kind := range scenario.Kinds {
		template := must(contract.Parse(examples.Source(kind)))
		for n := range 30 {
			url := fmt.Sprintf("%s/%s/bodega/storm-%d", w.Sites()[0], world.Sections[i], n)
			page, _ := world.ParseURL(url)
			call := &judge.Call{Template: template, Today: epoch, Page: judge.Page{URL: url, Text: fetcher.Read(t.Context(), source.Request{URL: url}).Text}}
			said := w.Model(0).Read(uint64(30*i+n+1), w.See(0, page, 0)).Answer
			got, _, err := runner.Ask(t.Context(), stub, call)
			show := func(r *judge.Reply) string {
				return fmt.Sprintf("%s, or %s from %s", r.Answer.JSON(), r.Vague.JSON(), r.Partial)
			}
			if want := roughlyDated(call, said); err != nil || show(&got) != show(want) {
				t.Errorf("of %s, a runner makes %s (%v), and the simulator %s", said.JSON(), show(&got), err, show(want))
			}
		}
	}
}
