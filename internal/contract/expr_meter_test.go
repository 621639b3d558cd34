package contract

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
)

// doubling has one loop, and a text that doubles depth times. CEL's own estimate takes
// s.big to be as short as s.no, and so once let it through to build gigabytes.
func doubling(depth int) []byte {
	text := strings.Repeat("strings.quote(", depth) + "true ? s.big : s.no" + strings.Repeat(")", depth)
	return edited(
		`params: {l: {type: list, max: 1, of: {type: object, fields: {big: {type: text, max: 8000}, no: {type: text, max: 0, default: ""}}}}}`,
		`sources: '["http://a.example"]'`, `award: 'params.l.all(s, `+text+` != "") ? 0 : 1'`)
}

func TestATextThatDoublesIsRefused(t *testing.T) {
	for _, depth := range []int{4, 8, 15} {
		if _, err := Parse(doubling(depth)); err == nil || !strings.Contains(err.Error(), "cost is not bounded") {
			t.Errorf("depth %d: got %v", depth, err)
		}
	}
}

// Here the values are larger than their shapes allow, as if the estimate were wrong.
func TestTheMeterStopsWhatTheEstimateMissed(t *testing.T) {
	long := strings.Repeat(`\\`, 4000)
	for _, award := range []string{
		`size(strings.quote(strings.quote(params.s)))`, `size(params.s + params.s)`, `params.s == params.s || true ? 1 : 0`,
		`size(params.l.map(x, 1))`, `size(params.l.filter(x, false))`, `params.l.exists(x, false) ? 1 : 0`, `size(params.l.join())`,
		`"y" in params.l ? 1 : 0`, `{"a": 1}[?params.s].orValue(0)`, `size((true ? params.s : "").trim())`, `size(params.l[?0].orValue("") + params.s)`,
	} {
		template := must(Parse(edited(`params: {s: {type: text, max: 4}, l: {type: list, of: {type: slug, max: 1}, max: 2}}`,
			`sources: '["http://a.example"]'`, "award: >-\n  "+award)))
		answer := must(template.ParseAnswer([]byte(`{"n":1}`)))
		if _, err := must(must(template.Bind([]byte(`{"s":"😀😀😀😀","l":["x","x"]}`))).Ask(nil)).Award(answer); err != nil {
			t.Errorf("%s fails within its bounds: %v", award, err)
		}
		template.params.fields[0].max, template.params.fields[1].max = maxText, maxItems
		huge := must(template.Bind(fmt.Appendf(nil, `{"s":"%s","l":[%s"x"]}`, long, strings.Repeat(`"x",`, 255))))
		if _, err := must(huge.Ask(nil)).Award(answer); err == nil || !strings.HasSuffix(err.Error(), costsTooMuch) {
			t.Errorf("%s: got %v", award, err)
		}
	}
}

// FuzzEstimate looks for an expression that is accepted, and then runs out of steps within its bounds.
func FuzzEstimate(f *testing.F) {
	for _, seed := range []string{
		`size(params.l.map(x, x + params.s).filter(x, x.contains("a")).join(", "))`, `size(escape(strings.quote(params.s)).upperAscii())`,
		`params.o.map(o, size(o.t + o.t)).last().orValue(0)`, `size(params.o[?0].t.orValue(params.s) + string(1.5e300) + string(asked))`,
		`sum(params.l.map(a, size(params.l.filter(b, a == b))))`, `size({"a": params.s}.a + {"a": params.s}["a"])`, `size((params.l + params.l)[3].trim())`,
	} {
		f.Add(seed)
	}
	text := `"` + strings.Repeat("😀", 100) + `"`
	params := fmt.Appendf(nil, `{"s":%[1]s,"l":[%[1]s,%[1]s,%[1]s],"o":[{"t":%[1]s},{"t":%[1]s}]}`, text)
	f.Fuzz(func(t *testing.T, award string) {
		template, err := newMemory(slotsForATemplate).parse(edited(`sources: '["http://a.example"]'`, fmt.Sprintf("award: %q", award),
			`params: {s: {type: text, max: 100}, l: {type: list, max: 3, of: {type: text, max: 100}}, o: {type: list, max: 2, of: {type: object, fields: {t: {type: text, max: 100}}}}}`))
		if err != nil {
			if strings.Contains(err.Error(), "cannot be metered") {
				t.Fatal(err)
			}
			return
		}
		c := must(must(template.Bind(params)).Ask(nil))
		if _, err := c.Award(c.answer(`{"n":1}`)); err != nil && strings.HasSuffix(err.Error(), costsTooMuch) {
			t.Fatal(err)
		}
	})
}

// held returns the bytes that each of n values keeps on the heap.
func held[T any](n int, build func() T) (T, int) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	kept := make([]T, n)
	build()
	before := heap()
	for i := range kept {
		kept[i] = build()
	}
	each := (heap() - before) / n
	runtime.KeepAlive(kept)
	return kept[0], each
}

func TestSizesAreTrue(t *testing.T) {
	repeat := func(n int, format, separator string) string {
		parts := make([]string, n)
		for i := range parts {
			parts[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(parts, separator)
	}
	check := func(what string, size, real int) {
		t.Logf("%s holds %d bytes, and says %d", what, real, size)
		if size < real || size > 8*real {
			t.Errorf("%s holds %d bytes, but says %d", what, real, size)
		}
	}
	wide := "{type: list, max: 256, of: {type: object, fields: {" + repeat(32, "f%d: {type: int, default: 0}", ",") + "}}}"
	sources := map[string][]byte{
		"defaults":    edited(`sources: '["http://a.example"]'`, "params: {"+repeat(21, "l%d: "+wide, ",")+"}"),
		"fields":      edited("args: {" + repeat(32, "o%d: {type: object, fields: {"+repeat(32, "f%d: int", ",")+"}}", ",") + "}"),
		"scopes":      edited("answer: {"+repeat(32, "f%d: {type: object, fields: {a: int}}", ",")+"}", "equivalence: {"+repeat(32, "f%d: {predicate: own.a == proposed.a}", ",")+"}", "award: 0"),
		"expressions": edited("require:\n" + repeat(50, "  r%d: 1 in [1"+strings.Repeat(",1", 280)+"]", "\n")),
	}
	for _, name := range examples.All {
		sources[name] = examples.Source(name)
	}
	for name, source := range sources {
		template, real := held(5, func() *Template { return must(Parse(source)) })
		check(name, template.Size(), real)
	}

	port := exampleCase("port_closure")
	terms, real := held(10_000, func() *Terms { return must(port.Template().Bind(paramsOf("port_closure"))) })
	check("a port's terms", terms.Size(), real)
	c, real := held(10_000, func() *Case { return must(port.cover.Ask([]byte(`{"incident":"storm-7"}`), port.asked)) })
	check("a claim", c.Size(), real)

	template, params := must(Parse(sources["defaults"])), []byte("{"+repeat(21, `"l%d":[`+strings.Repeat("{},", 255)+"{}]", ",")+"}")
	terms, real = held(50, func() *Terms { return must(template.Bind(params)) })
	check("terms that are all defaults", terms.Size(), real)
	if real > len(params) {
		t.Errorf("%d bytes of params hold %d", len(params), real)
	}
}
