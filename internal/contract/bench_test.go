package contract

import (
	"testing"

	"github.com/tallyhall/tallyhall/examples"
)

// exampleAnswers has two equivalent answers for each example.
var exampleAnswers = map[string][2]string{
	"port_closure":   {dated(`{"closed":true,"hours":53,"summary":"A storm shut the port."}`), dated(`{"closed":true,"hours":54}`)},
	"flight_delay":   {dated(`{"minutes":200}`), dated(`{"minutes":205}`)},
	"wildfire_order": {dated(`{"level":"Mandatory evacuation"}`), dated(`{"level":"go now"}`)},
	"outage_cause":   {dated(`{"category":"power","cause":"A transformer failed."}`), dated(`{"category":"power","cause":"Loss of mains power."}`)},
}

func BenchmarkExamples(b *testing.B) {
	for _, name := range examples.Names {
		c := exampleCase(name)
		source, params, doc := examples.Source(name), paramsOf(name), []byte(exampleAnswers[name][0])
		args, state := []byte(`{"incident":"storm-7"}`), must(c.terms().InitialState())
		proposal, own := c.answer(exampleAnswers[name][0]), c.answer(exampleAnswers[name][1])
		run := func(step string, f func()) {
			b.Run(step+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					f()
				}
			})
		}
		run("Parse", func() { must(Parse(source)) })
		run("Bind", func() { must(c.Template().Bind(params)) })
		run("Ask", func() { must(c.terms().Ask(args)) })
		run("Brief", func() { must(c.Brief()) })
		run("Subject", func() { must(c.Subject()) })
		run("ParseAnswer", func() { must(c.Template().ParseAnswer(doc)) })
		abridged := c.Template().Abridge(proposal.JSON())
		run("ParseAbridged", func() { must(c.Template().ParseAbridged(abridged)) })
		packed := c.Template().Pack(proposal)
		run("Unpack", func() { must(c.Template().Unpack(packed)) })
		run("Rule", func() { must(c.Rule(proposal)) })
		run("Alike", func() { c.Alike(proposal, own) })
		run("Settle", func() {
			if _, _, err := c.Settle(state, proposal, 100); err != nil {
				b.Fatal(err)
			}
		})
	}
}
