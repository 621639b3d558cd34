package stubmodel

import (
	"strings"
	"testing"
)

func ask(m Model, properties, question, page string) (string, error) {
	return m.Answer("Answer.\n"+`{"type":"object","required":["x","hours","closed","level"],"properties":{`+properties+`}}`,
		"<question-K>\n"+question+"\n</question-K>\n<page-K>\n"+page+"\n</page-K>\n")
}

const hours = `"hours":{"type":"number"}`

var readings = []struct {
	name                             string
	model                            Model
	properties, question, page, want string
}{
	{"the number by its unit", 0, hours, "", "On 4 May it shut for 1,053.5 hours. It has 9 quays.", `{"hours":1053.5}`},
	{"a reader who rounds", 2, hours, "", "It shut for 47.6 hours.", `{"hours":48}`},
	{"a reader who takes the last word", 1, hours, "", "It was 40 hours. It was 50 hours.", `{"hours":"about 50"}`},
	{"the row that is asked about", 0, hours, "How long at Kessa?", "Port | Ships | Hours\nOrvik | 3 | 12\nKessa | 7 | 53", `{"hours":53}`},
	{"a feed", 0, hours, "", `{"ships":7,"closure":{"hours":53}}`, `{"hours":53}`},
	{"a denial", 0, `"closed":{"type":"boolean"}`, "", "The port was never shut.", `{"closed":false}`},
	{"a synonym", 0, `"level":{"type":"string","enum":["none","order"],"description":"\"order\" covers: go now."}`, "", "The level is Go Now!", `{"level":"order"}`},
	{"nothing to go on", 0, hours, "", "More to follow.", `{"inconclusive":"too_early"}`},
}

func TestReadings(t *testing.T) {
	for _, c := range readings {
		if got, err := ask(c.model, c.properties, c.question, c.page); !strings.HasPrefix(got, `{"answer":`+c.want) {
			t.Errorf("%s: got %s, %v; want %s", c.name, got, err, c.want)
		}
	}
}

func FuzzReading(f *testing.F) {
	for _, c := range readings {
		f.Add(int(c.model), c.properties, c.question, c.page)
	}
	f.Fuzz(func(_ *testing.T, m int, properties, question, page string) {
		ask(Model(m), properties, question, page)
	})
}
