package contract

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// forms has the ways to write a value of each type. Those with no $holes come first.
var forms = map[string][]string{
	"$I": {
		"0", "3", "-7", "9007199254740993", "9223372036854775807", "params.i", "args.i", "answer.n", "($I + $I)", "($I - $I)", "($I * $I)", "int($D)", "size($L)",
		"($B ? $I : $I)", "math.greatest($I, $I)", "math.least($I, $I)", "params.o[$I].b", "params.o.map(o, o.a >= $D, o.b).last().orValue($I)",
		"params.o.filter(params, params.b > 1).map(o, o.b + $I).first().orValue($I)", "[$I, $I][$I]",
	},
	"$D": {"0.5", "-0.0", "1e308", "9007199254740992.0", "params.d", "answer.d", "($D + $D)", "($D - $D)", "($D * $D)", "double($I)", "($B ? $D : $D)"},
	"$B": {
		"true", "params.b", "answer.b", "has(args.i)", "has(params.s)", "has(params.i)", "!($B)", "($B && $B)", "($B || $B)", "($I < $I)", "($I == $I)", "($I >= $D)",
		"($D <= $I)", "($D != $D)", "($D > $D)", "($B == $B)", "($B < $B)", "($S < $S)", "($S == $S)", "($S in $L)", "$L.all(x, x != $S)",
		"$L.exists(x, x > $S && $B)", "$L.exists_one(x, x == $S)",
	},
	"$S": {`""`, `"a"`, "params.s", "params.c", "args.s", "answer.c", "($S + $S)", "($B ? $S : $S)", "$L[$I]", "$L.last().orValue($S)", "params.o[0].t"},
	"$L": {"params.l", `["a"]`, "[$S, $S]", "($L + $L)", "($B ? $L : $L)", "$L.map(x, x + $S + x)", "$L.filter(x, x != $S)", "$L.map(x, $L.map(y, x + y).last().orValue(x))"},
}

var hole = regexp.MustCompile(`\$.`)

func randomExpression(random *rand.Rand, of string, depth int) string {
	form := forms[of][random.IntN(len(forms[of]))]
	if depth == 0 && strings.Contains(form, "$") {
		return randomExpression(random, of, depth)
	}
	return hole.ReplaceAllStringFunc(form, func(of string) string { return randomExpression(random, of, depth-1) })
}

func TestAClosureGivesWhatCELDoesAndNeverOutrunsItsMeter(t *testing.T) {
	random, long, compared := rand.New(rand.NewPCG(1, 2)), strings.Repeat("é", 200), 0
	for range 1000 {
		of := []string{"$I", "$D", "$B", "$S"}[random.IntN(4)]
		text := randomExpression(random, of, 4)
		template, err := Parse(edited(`sources: '["http://a.example"]'`, "award: 1",
			`params: {i: int, d: {type: number, default: 2}, b: bool, s: {type: text, default: x}, c: {type: choice, of: [a, b]}, l: {type: list, of: text, max: 3},
  o: {type: list, max: 3, of: {type: object, fields: {a: number, b: {type: int, default: 4}, t: {type: text, default: y}}}}}`,
			"args: {i: {type: int, default: 1}, s: {type: slug, default: z}}",
			"answer: {n: int, d: number, b: bool, c: {type: choice, of: [a, b], only_if: b}}", "equivalence: {n: exact, d: exact, b: exact, c: exact}",
			"state: {v: "+map[string]string{"$I": "{type: int, initial: 0}", "$D": "{type: number, initial: 0.0}", "$B": "{type: bool, initial: true}", "$S": `{type: text, initial: '""'}`}[of]+"}",
			fmt.Sprintf("settle: {state: {v: %q}}", text)))
		if err != nil {
			continue // It costs too much.
		}
		for _, given := range [][3]string{
			{`{"i":0,"b":false,"c":"a","l":[],"o":[]}`, `{}`, `{"n":0,"d":0,"b":false}`},
			{`{"i":2,"d":-1.25,"b":true,"s":"a","c":"b","l":["a","","b"],"o":[{"a":1},{"a":2.5,"b":-9,"t":"a"}]}`, `{"i":0,"s":"a"}`, `{"n":1,"d":2.5,"b":true,"c":"b"}`},
			{`{"i":1e15,"d":0.123456,"b":true,"s":"` + long + `","c":"b","l":["` + long + `","a"],"o":[{"a":0,"t":"` + long + `"}]}`, `{"i":-1e15}`, `{"n":9,"d":1e15,"b":true,"c":"a"}`},
		} {
			c, p := must(must(template.Bind([]byte(given[0]))).Ask([]byte(given[1]))), *template.update[0]
			s := c.scopeOf(0, &c.answer(given[2]).body.checked)
			want, err := p.interpret(s)
			if p.closure == nil {
				t.Fatalf("%s has no closure", text)
			}
			left := s.meter.left
			s.meter = meter{}
			got, ok := p.quickly(s, nil)
			if !ok {
				continue
			}
			if s.meter.left != left {
				t.Fatalf("%s on %s leaves %d steps, and CEL leaves %d", text, given, s.meter.left, left)
			}
			compared++
			if err != nil || fmt.Sprintf("%T %[1]v", got.box(p.gives)) != fmt.Sprintf("%T %[1]v", want) {
				t.Fatalf("%s on %s: got %v, and CEL gives %v, %v", text, given, got.box(p.gives), want, err)
			}
			p.limit -= s.meter.left + 1
			if _, ok := p.quickly(s, nil); ok {
				t.Fatalf("%s on %s runs in fewer steps than CEL takes", text, given)
			}
		}
	}
	if compared < 1500 {
		t.Errorf("only %d were compared", compared)
	}
}

func TestTheUsualTemplatesNeedNoCEL(t *testing.T) {
	for _, name := range []string{"port_closure", "flight_delay", "wildfire_order", "outage_cause"} {
		template := exampleCase(name).template
		for _, p := range append(append(template.prompt.holes(), template.update...), template.award, template.sources[0].addresses) {
			if p != nil && p.closure == nil {
				t.Errorf("%s: %s has no closure", name, p.field)
			}
		}
	}
}
