package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallyhall/tallyhall/internal/accounts"
)

// An Error is one thing wrong with a scenario.
type Error struct {
	Line    int // 0 if no line is to blame
	Key     string
	Problem string
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return e.Key + ": " + e.Problem
	}
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Key, e.Problem)
}

// ReadFile parses the scenario at path.
func ReadFile(path string) (*Scenario, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the scenario: %w", err)
	}
	s, err := Parse(source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse lays a file over the defaults. It reports every problem, as joined *Errors.
func Parse(source []byte) (*Scenario, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(source, &document); err != nil {
		return nil, err
	}
	s, p := Default(), parser{lines: map[string]int{}}
	if len(document.Content) > 0 {
		p.value(document.Content[0], reflect.ValueOf(s).Elem(), "", "")
	}
	if len(p.errs) == 0 {
		slices.SortStableFunc(s.Load.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
		p.checkTogether(s)
	}
	if len(p.errs) > 0 {
		return nil, errors.Join(p.errs...)
	}
	return s, nil
}

// YAML writes the scenario out in full, such that Parse gives it back.
func (s *Scenario) YAML() []byte {
	source, err := yaml.Marshal(s)
	if err != nil {
		panic(fmt.Sprintf("scenario: plain data must marshal: %v", err))
	}
	return source
}

// A parser walks the YAML tree itself, because the library's decoder forgets
// each value's line, and cannot give the entries of a list their defaults.
type parser struct {
	lines map[string]int // by key, such as "stories[0].payable"
	errs  []error
}

// fail blames the line of the key or, if it was left out, of the nearest key around it.
func (p *parser) fail(key, format string, args ...any) {
	at := key
	for p.lines[at] == 0 && at != "" {
		at = at[:max(0, strings.LastIndexAny(at, ".["))]
	}
	p.errs = append(p.errs, &Error{p.lines[at], cmp.Or(key, "scenario"), fmt.Sprintf(format, args...)})
}

func (p *parser) value(node *yaml.Node, into reflect.Value, key, is string) {
	if p.lines[key] == 0 {
		p.lines[key] = node.Line
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node.ShortTag() == "!!null" {
		return
	}
	switch into.Kind() {
	case reflect.Struct:
		p.fields(node, into, key)
	case reflect.Map:
		p.numbers(node, into.Interface().(map[string]float64), key, is)
	case reflect.Slice:
		p.list(node, into, key)
	case reflect.String:
		if node.Kind != yaml.ScalarNode {
			p.fail(key, "must be a word")
		}
		into.SetString(node.Value)
	default:
		p.number(node, into, key, is)
	}
}

// entries visits a mapping, all of whose keys must be among the names.
func (p *parser) entries(node *yaml.Node, key string, names []string, visit func(i int, value *yaml.Node, key string)) {
	if node.Kind != yaml.MappingNode {
		p.fail(key, "must be a map with keys among %s", strings.Join(names, ", "))
		return
	}
	for pair := range slices.Chunk(node.Content, 2) {
		inner := strings.TrimPrefix(key+"."+pair[0].Value, ".")
		earlier := p.lines[inner]
		p.lines[inner] = pair[0].Line
		switch i := slices.Index(names, pair[0].Value); {
		case i < 0:
			p.fail(inner, "unknown key; use one of %s", strings.Join(names, ", "))
		case earlier != 0:
			p.fail(inner, "was already given on line %d", earlier)
		default:
			visit(i, pair[1], inner)
		}
	}
}

func (p *parser) fields(node *yaml.Node, into reflect.Value, key string) {
	names := make([]string, into.NumField())
	for i := range names {
		names[i], _, _ = strings.Cut(into.Type().Field(i).Tag.Get("yaml"), ",")
	}
	p.entries(node, key, names, func(i int, value *yaml.Node, key string) {
		p.value(value, into.Field(i), key, into.Type().Field(i).Tag.Get("is"))
	})
}

func (p *parser) numbers(node *yaml.Node, into map[string]float64, key, is string) {
	names := ExpectKeys
	switch key {
	case "policies.kinds":
		names = Kinds
		clear(into)
	case "faults.liars":
		names = words(Behaviours)
	}
	p.entries(node, key, names, func(i int, value *yaml.Node, key string) {
		var number float64
		p.number(value, reflect.ValueOf(&number).Elem(), key, is)
		into[names[i]] = number
	})
}

func (p *parser) list(node *yaml.Node, into reflect.Value, key string) {
	if node.Kind != yaml.SequenceNode {
		p.fail(key, "must be a list")
		return
	}
	for i, item := range node.Content {
		key := fmt.Sprintf("%s[%d]", key, i)
		entry := reflect.New(into.Type().Elem())
		switch entry := entry.Interface().(type) {
		case *Step:
			*entry = Step{At: 30 * time.Second, Rate: 4000}
		case *Story:
			*entry = defaultStory
		case *Catastrophe:
			*entry = defaultCatastrophe
		case *Event:
			var head struct{ Do Fault }
			_ = item.Decode(&head) // Whatever is wrong is reported below, with its line.
			*entry = defaultEvents[head.Do]
		}
		p.value(item, entry.Elem(), key, "")
		into.Set(reflect.Append(into, entry.Elem()))
	}
}

func (p *parser) number(node *yaml.Node, into reflect.Value, key, is string) {
	var number float64
	if into.Type() == reflect.TypeFor[time.Duration]() {
		d, err := time.ParseDuration(node.Value)
		if err != nil || d.Abs() > longest {
			p.fail(key, "must be a duration of at most %v, such as 30s or 80ms", longest)
			return
		}
		number = d.Seconds()
		into.SetInt(int64(d))
	} else if node.Decode(&number) != nil || node.Decode(into.Addr().Interface()) != nil ||
		node.ShortTag() == "!!null" || math.IsNaN(number) || math.IsInf(number, 0) {
		p.fail(key, "must be a number")
		return
	}
	switch {
	case into.Kind() == reflect.Int && number != math.Trunc(number):
		p.fail(key, "must be a whole number")
	case into.Kind() == reflect.Int && number > most:
		p.fail(key, "must be at most %d", most)
	case is == "share" && (number < 0 || number > 1):
		p.fail(key, "%v is an impossible share; use 0 to 1", number)
	case is == "positive" && number <= 0:
		p.fail(key, "must be above 0")
	case is != "signed" && number < 0:
		p.fail(key, "must not be negative")
	}
}

// checkTogether finds values that are each possible, but not at once.
func (p *parser) checkTogether(s *Scenario) {
	checkPayable := func(key string, payable float64) {
		if sum := payable + s.Load.Borderline + s.Load.Fraud; sum > 1+slack {
			p.fail(key, "payable, borderline and fraud never overlap, so they cannot add up to %.4g", sum)
		}
	}
	checkPayable("load.payable", s.Load.Payable)
	for i, story := range s.Stories {
		checkPayable(fmt.Sprintf("stories[%d].payable", i), story.Payable)
	}
	if total(s.Policies.Kinds, Kinds) == 0 {
		p.fail("policies.kinds", "give at least one kind a weight above 0")
	}
	if every := s.Policies.WatchEvery; every < accounts.MinEvery || every > accounts.MaxEvery || every%time.Second != 0 {
		p.fail("policies.watch_every", "must be whole seconds, from %v to %v", accounts.MinEvery, accounts.MaxEvery)
	}
	if s.Policies.Payers > mostPayers {
		p.fail("policies.payers", "must be at most %d", mostPayers)
	}
	if !slices.Contains(Speeds, s.Cluster.Speed) {
		p.fail("cluster.speed", "must be one of %s", strings.Join(Speeds, ", "))
	}
	if s.Faults.Tactic != "" && !slices.Contains(Tactics, s.Faults.Tactic) {
		p.fail("faults.tactic", "must be one of %s", strings.Join(words(Tactics), ", "))
	}
	checkLatency := func(key string, l Latency) {
		if l.P99 < l.Median || l.Median == 0 && l.P99 > 0 {
			p.fail(key, "no log-normal has a median of %v and a p99 of %v", l.Median, l.P99)
		}
	}
	if sum := s.Web.Undated + s.Web.RoughlyDated; sum > 1+slack {
		p.fail("web.undated", "undated and roughly_dated never overlap, so they cannot add up to %.4g", sum)
	}
	if size := s.Web.Kilobytes; size.Least > size.Most || size.Most > mostKilobytes {
		p.fail("web.kilobytes", "least must not be over most, nor most over %d", mostKilobytes)
	}
	if s.Web.Sheets > mostSheets {
		p.fail("web.sheets", "must be at most %d, since a validator reads no page that has more", mostSheets)
	}
	checkLatency("web.latency", s.Web.Latency)
	checkLatency("models.latency", s.Models.Latency)
	if sum := total(s.Faults.Liars, words(Behaviours)); sum > 1.0/3-slack {
		p.fail("faults.liars", "they add up to %.4g, and must be under a third", sum)
	}
	if s.Faults.Paused.Share > 0 && s.Faults.Paused.For < time.Millisecond {
		p.fail("faults.paused.for", "must be at least 1ms; to pause nobody, use a share of 0")
	}
	for i, event := range s.Faults.Events {
		if !slices.Contains(EveryFault, event.Do) {
			p.fail(fmt.Sprintf("faults.events[%d].do", i), "must be one of %s", strings.Join(words(EveryFault), ", "))
		} else if event.By != 0 && event.Do != ClockSkew {
			p.fail(fmt.Sprintf("faults.events[%d].by", i), "goes only with clock_skew")
		}
	}
	if err := s.checkSize(); err != nil {
		p.fail(err.Key, "%s", err.Problem)
	}
}

const (
	slack      = 1e-9 // forgives the rounding of decimal shares
	most       = 50_000_000
	mostPayers = 1000
	longest    = 10_000 * time.Hour

	mostKilobytes, mostSheets = 2000, 64
)

// checkSize refuses a run whose schedule would not fit in memory.
func (s *Scenario) checkSize() *Error {
	questions, from, rate := 0.0, time.Duration(0), s.Load.Rate
	for _, step := range s.Load.Steps {
		until := min(step.At, s.Duration)
		questions, from, rate = questions+rate*(until-from).Seconds(), until, step.Rate
	}
	questions += rate * (s.Duration - from).Seconds()
	for _, story := range s.Stories {
		questions += float64(story.Claims)
	}
	if !(questions <= most) {
		return &Error{Key: "load.rate", Problem: fmt.Sprintf("the run would have over %d questions; lower the rate or the duration", most)}
	}
	return nil
}

func total(numbers map[string]float64, names []string) (sum float64) {
	for _, name := range names {
		sum += numbers[name]
	}
	return sum
}

func words[Word ~string](typed []Word) []string {
	plain := make([]string, len(typed))
	for i, word := range typed {
		plain[i] = string(word)
	}
	return plain
}
