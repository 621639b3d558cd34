package contract

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// base has one top-level key a line, so that a test can swap any of them.
const base = `name: test
params: {sites: {type: list, of: url, min: 2}, ns: {type: list, of: int, max: 200, default: [1, 2]}, zero: {type: int, default: 0}}
args: {note: {type: slug, default: x}}
sources: params.sites
prompt: How many?
answer: {n: int, aside: {type: text, default: ""}}
equivalence: {n: exact, aside: unchecked}
award: answer.n
`

// edited returns base with the given top-level keys replaced or added.
func edited(edits ...string) []byte {
	lines := strings.Split(strings.TrimSpace(base), "\n")
next:
	for _, edit := range edits {
		key, _, _ := strings.Cut(edit, ":")
		for i, line := range lines {
			if strings.HasPrefix(line, key+":") {
				lines[i] = edit
				continue next
			}
		}
		lines = append(lines, edit)
	}
	return []byte(strings.Join(lines, "\n") + "\n")
}

var refusals = []struct {
	edit           string
	line           int
	field, problem string
}{
	{"awrad: 1", 9, "awrad", "not a known key"},
	{"name: two words", 1, "name", "not a slug"},
	{"risk: .nan", 9, "risk", "cannot be"},
	{"risk: NaN", 9, "risk", "cannot be"},
	{"risk: 0", 9, "risk", "cannot be"},
	{"audit: some", 9, "audit", "cannot be"},
	{"patience: -1s", 9, "patience", "cannot be"},
	{"max_age: 2h", 9, "max_age", "cannot be"},
	{"pays: once_per_incident", 1, "incident", "missing"},
	{"incident: {began: n, within: 1h}", 9, "incident.began", "not a time or a date"},
	{"incident: {began: n, within: 1h, from: note, before: note}", 9, "incident.from", "not an arg of type time"},
	{"deadline: {at: asked, answer: {n: 0}}", 9, "deadline.at", "undeclared"},
	{"combine: {aside: largest}", 9, "combine.aside", "not a number"},
	{"sources: [index: params.sites]", 1, "articles", "missing"},
	{"sources: [{data: params.sites, select: $, skip: 1}]", 4, "sources[0].skip", "not a known key"},
	{"sources: [{data: params.sites, select: $, dates: D.M}]", 4, "sources[0].dates", "cannot be"},
	{"sources: [{data: params.sites, select: $, whole: {pages: 1}}]", 4, "sources[0].whole.pages", "not a known key"},
	{"sources: [{pages: params.sites, encoding: klingon}]", 4, "sources[0].encoding", "cannot be"},
	{"sources: [{pages: params.sites, own: 'div['}]", 4, "sources[0].own", "not a CSS selector"},
	{"sources: [{pages: params.sites, own: params.own}]", 4, "sources[0].own", "not an expression"},
	{"about: a: b", 9, "template", "mapping values"},
	{"about: [&a [x, x], &b [*a, *a], [*b, *b]]", 9, "template", "alias"},
	{"about: " + strings.Repeat("[", 50) + strings.Repeat("]", 50), 9, "template", "nested too deeply"},
	{"about: " + strings.Repeat("x", MaxTemplate), 0, "template", "too large"},
	{"about: x\n---\nname: y", 10, "template", "second document"},
	{"about: x\nabout: y", 10, "about", "twice"},

	{"args: {note: string}", 3, "args.note", "cannot be"},
	{"args: {note: {type: text, maxx: 3}}", 3, "args.note.maxx", "not a known key"},
	{"args: {note: {type: text, max: 1e9}}", 3, "args.note.max", "cannot be"},
	{"args: {note: list}", 3, "args.note.of", "missing"},
	{"args: {note: {type: int, max: 3, default: 4}}", 3, "args.note.default", "out of range"},
	{"args: {note: {type: int, default: e}}", 3, "args.note.default", "not of type int"},
	{"answer: {inconclusive: bool}", 6, "answer.inconclusive", "reserved"},

	{"equivalence: {n: exact}", 7, "equivalence.aside", "no rule"},
	{"equivalence: {n: normalised, aside: exact}", 7, "equivalence.n", "rule for text"},
	{"equivalence: {n: exact, aside: {within: 2}}", 7, "equivalence.aside.within", "rule for numbers"},
	{"equivalence: {n: {within: -1}, aside: exact}", 7, "equivalence.n.within", "not a tolerance"},
	{"equivalence: {n: exact, aside: {synonyms: {a: [x], b: [X!]}}}", 7, "equivalence.aside.synonyms.b", "already means a"},
	{"equivalence: {n: {predicate: proposed}, aside: exact}", 7, "equivalence.n.predicate", "has type int"},

	{"award: answer.m", 8, "award", "undefined field"},
	{"award: |\n  answer.n +\n  1.5", 9, "award", "no matching overload"},
	{"award: answer.n > 1", 8, "award", "has type bool"},
	{"award: state.left", 8, "award", "undeclared"},
	{"prompt: |\n  One.\n  {{ args.nope }}", 7, "prompt", "undefined field"},
	{"prompt: Is it {{ answer.n }}?", 5, "prompt", "undeclared"},
	{"state: {left: int}", 9, "state.left.initial", "missing"},
	{"settle: {state: {left: 1}}", 9, "settle.state.left", "not a known key"},

	// An asker's own words reach no model.
	{"args: {note: text}", 3, "args.note", "could write anything"},
	{"args: {note: {type: list, of: {type: object, fields: {page: url}}}}", 3, "args.note", "could write anything"},
	{"args: {note: {type: list, of: slug}}", 3, "args", "room for 640 characters"},

	// An unchecked field is out of reach, by any route.
	{"award: size(answer.aside)", 8, "award", "unchecked"},
	{"award: size([answer][0].aside)", 8, "award", "unchecked"},
	{"award: '[answer].filter(a, has(a.aside)).size()'", 8, "award", "unchecked"},
	{"award: int(math.pow(2.0, 3.0))", 8, "award", "calls math.pow, which"},
	{"award: size(dyn(answer).aside)", 8, "award", "may not use"},
	{"settle: {pay: size(answer.aside)}", 9, "settle.pay", "unchecked"},

	// Nothing may differ among nodes.
	{`award: "{1: 1, 2: 2}.map(k, k)[0]"`, 8, "award", "loops over a map"},
	{`award: timestamp("2027-01-01T00:00:00Z").getHours("Local")`, 8, "award", "may not use"},
	{`award: size(string(timestamp("2027-01-01T00:00:00+01:00") + days(180)))`, 8, "award", "not a constant in UTC"},
	{`award: size("%.99f".format([1.5]))`, 8, "award", "may not use"},

	// Nor take long.
	{"award: params.ns.filter(a, params.ns.exists(b, a < b)).size()", 8, "award", "cost is not bounded"},
	{"award: size([1]" + strings.Repeat(".map(x, x)", 5) + ")", 8, "award", "too many loops"},
	{"award: size([params].filter(p, [p] == [p]))", 8, "award", "compares whole objects"},
	{"award: size([1].map(x, [x, x]))", 8, "award", "nests lists"},
	{"award: size([params.sites[0]]" + strings.Repeat(".map(x, x+x+x+x+x+x+x+x+x+x)", 4) + ")", 8, "award", "cost is not bounded"},
	{"award: size(" + strings.Repeat("params.sites.join(", 6) + `","` + strings.Repeat(")", 7), 8, "award", "cost is not bounded"},
	{"award: " + strings.Repeat("(", 500) + "1" + strings.Repeat(")", 500), 8, "award", "recursion"},
}

func TestParseRefusesWithLineFieldAndFix(t *testing.T) {
	for _, r := range refusals {
		t.Run(fmt.Sprintf("%.50s", r.edit), func(t *testing.T) {
			_, err := Parse(edited(r.edit))
			if err == nil {
				t.Fatal("accepted")
			}
			e := Errors(err)[0]
			if e.Line != r.line || e.Field != r.field || !strings.Contains(e.Problem, r.problem) || e.Fix == "" {
				t.Errorf("got %v\nwant line %d: %s: …%s…, and a fix", e, r.line, r.field, r.problem)
			}
		})
	}
}

func TestParseReportsSeveralFaults(t *testing.T) {
	_, err := Parse(edited("award: nope", "sources: 1"))
	if len(Errors(err)) != 2 {
		t.Errorf("got %v", err)
	}
}

func TestSettings(t *testing.T) {
	usual := must(Parse(edited()))
	if usual.Risk != 1e-9 || usual.AuditAll || usual.InOrder || usual.TwoThirds || usual.Window != nil || usual.Thrifty != nil {
		t.Errorf("defaults: %+v", usual)
	}
	chosen := must(Parse(edited("risk: 0.01", "audit: all", "order: submission", "floor: two_thirds", "appeal_window: 7d", "speed: thrifty")))
	if chosen.Risk != 0.01 || !chosen.AuditAll || !chosen.InOrder || !chosen.TwoThirds || *chosen.Window != 7*24*time.Hour || !*chosen.Thrifty {
		t.Errorf("chosen: %+v", chosen)
	}
}

func TestEverydayExpressionsAreWithinTheCostLimit(t *testing.T) {
	for _, award := range []string{
		`{"low": 1, "high": 2}[?args.note].orValue(0)`,
		`size(params.sites.join(", "))`,
		`size(string(answer.n) + "/" + string(args.note))`,
		`size(args.note.lowerAscii().trim().substring(0, 1) + args.note.upperAscii())`,
		`int(math.round(double(answer.n) * 0.8)) + math.abs(math.greatest(params.ns))`,
		`args.note in params.sites || params.sites[0].contains(args.note) ? 1 : 0`,
		`size(params.sites[0] + params.sites[1])`,
		`params.sites.exists(s, s.endsWith(".org")) && has(args.note) ? params.ns.first().orValue(0) : 0`,
		`params.sites.filter(s, s != "").map(s, s + "/x").size()`,
	} {
		if _, err := Parse(edited("award: >-\n  " + award)); err != nil {
			t.Errorf("%s: %v", award, err)
		}
	}
}

func TestLint(t *testing.T) {
	for _, c := range []struct {
		want  string
		edits []string
	}{
		{"", nil},
		{"", []string{`sources: '["http://a.example"] + ["http://b.example"]'`}},
		{"single source", []string{`sources: '["http://a.example"]'`}},
		{"single source", []string{"params: {sites: {type: list, of: url}}"}},
		{"single source", []string{`sources: params.sites.filter(s, s != "")`}},
		{"single source", []string{"quorum: 1"}},
		{"", []string{`sources: '"http://a.example"'`, "quorum: authority"}},
		{"lean toward it", []string{"prompt: Over {{ params.zero }}?", "award: answer.n - params.zero"}},
		{"lean toward it", []string{"sources: params.sites.map(s, s + string([params][0].zero))", "award: params.zero"}},
		{"very same number", []string{"answer: {n: number}", "equivalence: {n: exact}", "award: 1"}},
		{"", []string{"answer: {n: number}", "equivalence: {n: exact}", "combine: {n: median}", "award: 1"}},
		{"to the second", []string{"answer: {n: time}", "equivalence: {n: exact}", "award: 1"}},
		{"same words", []string{"equivalence: {n: exact, aside: normalised}"}},
		{"silent on most stories", []string{"sources: [index: params.sites]", `articles: {pattern: '"/*"', words: '"x"', from: today}`}},
		{"has no words", []string{"sources: [index: params.sites]", "quorum: 2", `articles: {pattern: '"/*"', from: today}`}},
		{"so wide", []string{"equivalence: {n: {within: 50%}, aside: unchecked}"}},
		{"does not compare", []string{"equivalence: {n: {predicate: proposed > 0}, aside: unchecked}"}},
		{"too brief", []string{"equivalence: {n: exact, aside: {principle: similar}}"}},
		{"very same text", []string{"equivalence: {n: exact, aside: exact}"}},
		{"need not agree exactly", []string{"equivalence: {n: {within: 1}, aside: unchecked}", "settle: {pay: answer.n}"}},
		{"checks no field", []string{"equivalence: {n: unchecked, aside: unchecked}", "award: 1"}},
		{"one false payout in 100", []string{"risk: 0.01"}},
	} {
		got := Lint(must(Parse(edited(append(c.edits, "pays: every_time")...))))
		if len(got) != min(len(c.want), 1) || !strings.Contains(fmt.Sprint(got), c.want) {
			t.Errorf("%q: got %v, want %q", c.edits, got, c.want)
		}
	}
}

func ExampleReport() {
	var out strings.Builder
	Report(&out, "typo.yaml", edited("award: answer.m"))
	Report(&out, "lone.yaml", edited("quorum: 1", "pays: once"))
	Report(&out, "greedy.yaml", edited())
	fmt.Print(out.String())
	// Output:
	// typo.yaml:8: error: award: undefined field 'm'
	//     fix: here you can read params.sites, params.ns, params.zero, args.note, asked, answer.n
	// lone.yaml:9: warning: quorum: lets a single source decide alone
	//     fix: use majority
	// lone.yaml: test is sound
	// greedy.yaml:8: error: award: is paid again each time that the same thing is asked
	//     fix: add incident: {began: FIELD, within: 72h} to pay once an incident, or pays: once; or say pays: every_time
}
