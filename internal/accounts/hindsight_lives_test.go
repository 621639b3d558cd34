package accounts_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
)

// A life is one policy, and all that happens to it. The zero of each field is its plainest value.
type life struct {
	Pays    string // "" for once per incident, "once", or "undated" for every time
	Settle  string // "", "half", "excess" for each incident, an aggregate "deductible", or "both" that and half
	Vague   bool   // the pages give only the day
	Zone    string // in which their days are, if the policy says
	Differ  bool   // one site has each loss begin two hours sooner, and a little greater
	Rolls   bool   // a loss leaves the pages after a week, in the rules that allow for that
	Edited  bool   // pages are changed long after a loss, so a span that they give runs on past it
	Blurred bool   // its sources do not know where in such a span a loss began, and give it for every part
	Null    bool   // its params are null
	Window  int    // hours until a claim is final
	Limit   int
	Until   int
	Wait    int
	Steps   []step
}

// A step happens at an hour. Those of one hour share a block, and a loss begins half an hour before it.
type step struct {
	At          int
	Do          string // loss, claim, all, rule, amend, renew, cancel, move, or cut, which only marks a moment
	Size        int    // of a loss
	Storm       int    // the losses of one storm are one incident, and storms are far apart
	Late        bool   // a loss that is reported only with the next
	ByDay       bool   // a loss of which the pages give only the day
	Width       int    // or only the stretch of so many hours that holds it; if negative, only that it came before that stretch's end
	Share       int
	Edge        bool // a loss at the edge of its storm's hours
	Loss        int  // the hour of the loss that is claimed
	Payer       bool // claims it
	Appealed    bool // its first answer was far too great
	Shift       int  // by which the payer's own site, or an adjuster, misdates it
	Payout      int
	Threshold   int
	Limit       int
	Deductible  int
	From, Until int    // hours from now
	To          string // the template of a move: see drafts
	Feed        string // true; dead, which has nothing; own, the payer's, which may invent some; or other, which has the losses of another place
	Earlier     string
	Mirror      int  // makes each change differ from the last
	Stays       bool // a move leaves the mirror as it is, and so the sources
	Agreed      bool // the claimant consents, which it does only to another mirror of the same pages
}

func (s step) changes() bool {
	return slices.Contains([]string{"amend", "renew", "cancel", "move"}, s.Do)
}

// isIdle reports whether a change leaves the terms as they are: it sets a memo, or moves to a mirror.
func (s step) isIdle() bool {
	return (s.Do == "amend" || s.Do == "move") && s.Earlier != "replace" && s == step{At: s.At, Do: s.Do, Mirror: s.Mirror, Earlier: s.Earlier, Stays: s.Stays, Agreed: s.Agreed}
}

// gives reports whether a move may offer more for an earlier loss, as the documents allow.
func (s step) gives() bool {
	return s.Do == "move" && s.Earlier != "keep" && (s.To != "" || s.Feed != "")
}

// drafts are the versions of the template, by how each differs from the first.
var drafts = []struct{ name, old, new string }{
	{"first", "", ""},
	{"mean", "answer.size * params.payout", "1"},
	{"kind", "answer.size * params.payout", "2 * answer.size * params.payout"},
	{"tight", "within: 12h", "within: 1h"},
	{"loose", "within: 12h", "within: 18h"},
	{"poison", "state.claims + 1", "1000000000000000"},
}

func (l life) template(version int) string {
	source := fmt.Sprintf(`name: storm
version: %d
params:
  feed: {type: slug, default: "true"}
  mirror: {type: slug, default: m}
  memo: {type: int, default: 0}
  threshold: {type: int, default: 3}
  payout: {type: int, min: 0, max: 100000, default: 100}
  limit: {type: int, min: 0, default: 1000000}
  deductible: {type: int, min: 0, default: 400}
  share: {type: int, min: 0, max: 100, default: 50}
args:
  from: {type: time, default: "1970-01-01T00:00:00Z"}
  before: {type: time, default: "9999-01-01T00:00:00Z"}
sources: '["http://a.example/", "http://b.example/"].map(site, site + params.mirror + "/" + params.feed)'
prompt: What was the greatest loss from {{ args.from }} and before {{ args.before }}?
answer: {began: time, size: {type: int, min: 0, max: 100}}
equivalence: {began: {within: 12h}, size: exact}
award: 'answer.size >= params.threshold ? answer.size * params.payout : 0'
limit: params.limit
state: {claims: {type: int, initial: 0}, losses: {type: int, initial: 0}, total: {type: int, initial: 0}}
settle:
  state: {claims: state.claims + 1, losses: state.losses + award, total: state.total + paid}
`, version+1)
	const lessDeductible = "  pay: math.greatest(award - math.greatest(params.deductible - state.losses, 0), 0)"
	const share = " * params.share / 100\n"
	source += map[string]string{
		"half": "  pay: award" + share, "excess": "  pay: math.greatest(award - params.deductible, 0)\n", "deductible": lessDeductible + "\n", "both": lessDeductible + share,
	}[l.Settle]
	incident := "incident: {began: began, within: 72h, from: from, before: before}\n"
	if l.Zone != "" {
		source = strings.Replace(source, "params:\n", "params:\n  zone: {type: zone, default: "+l.Zone+"}\n", 1)
		incident = strings.Replace(incident, "}", ", zone: zone}", 1)
	}
	source += map[string]string{"": incident, "once": incident + "pays: once\n", "undated": "pays: every_time\n"}[l.Pays]
	return strings.Replace(source, drafts[version].old, drafts[version].new, 1)
}

func randomLife(seed int) life {
	r := rand.New(rand.NewPCG(uint64(seed), 7))
	one := func(choices ...int) int { return choices[r.IntN(len(choices))] }
	word := func(choices ...string) string {
		if w := choices[r.IntN(len(choices))]; !slices.Contains(strings.Split(*hindsightWithout, ","), w) {
			return w
		}
		return ""
	}
	trait := func(name string, oneIn int) bool { return r.IntN(oneIn) == 0 && word(name) != "" }
	l := life{
		Pays: word("", "", "", "", "", "once", "undated"), Settle: word("", "", "half", "deductible"), Vague: trait("vague", 5), Rolls: trait("rolls", 2),
		Null: trait("null", 100), Window: one(0, 0, 30, 200), Limit: one(0, 0, 400, 1000, 2000), Until: one(0, 0, 0, 110, 130, 340), Wait: one(0, 0, 0, 0, 12, 108),
		Zone: word("", "", "Asia/Tokyo", "America/Los_Angeles"), Differ: trait("differ", 5),
	}
	if l.Settle == "deductible" && seed%3 == 0 {
		l.Settle = "both"
	}
	kinds, plot := []string{"claim"}, []string{}
	for _, group := range [][]string{{"amend", "amend", "amend"}, {"cancel"}, {"renew", "renew"}, {"move", "move", "move"}, {"all"}} {
		if trait(group[0], 2) { // Each life leaves some out, so that the others meet more often.
			kinds = append(kinds, group...)
		}
	}
	for i := range 3 + r.IntN(4) {
		if i > 0 {
			plot = append(plot, []string{"loss", "claim"}[:one(1, 1, 2)]...)
		}
		for range one(0, 1, 1, 2, 3, 4) {
			plot = append(plot, kinds[r.IntN(len(kinds))])
		}
	}
	at, stormAt, storm, losses := 100, -1000, 0, []int{}
	pace := one(0, 1, 1) // At 0, all that comes between two losses shares a block.
	for i, kind := range plot {
		at += one(0, 0, 0, 1, 3, 12) * pace
		s := step{Do: kind, Mirror: i}
		terms := func() {
			s.Payout, s.Threshold, s.Limit = one(0, 0, 10, 1000), one(0, 0, 1, 7), one(0, 0, 10, 1000, 50000)
		}
		switch s.Do {
		case "loss":
			if at++; at > stormAt+58 || r.IntN(5) == 0 {
				at = max(at, stormAt+230)
				stormAt, storm = at, storm+1
			}
			s.Size, s.Storm, s.Feed, losses = one(2, 4, 4, 6, 8, 20), storm, word("", "", "", "", "", "", "other"), append(losses, at)
			if at == stormAt && trait("edge", 8) {
				l.Steps = append(l.Steps, step{At: at, Do: "loss", Size: 4, Storm: storm}, step{At: at + 71, Do: "loss", Size: 4, Storm: storm, Edge: true})
				at, s.Edge = at+80, true
			}
		case "claim":
			if len(losses) == 0 {
				continue
			}
			s.Loss, s.Payer, s.Shift = losses[max(len(losses)-one(1, 1, 1, 2, 3), 0)], r.IntN(2) == 0, one(0, -40, -10, 10)
			s.Appealed = trait("appeal", 4)
		case "amend":
			if r.IntN(4) > 0 {
				terms()
				s.From, s.Until = one(0, 0, 0, 10, 100), one(0, 0, 0, 12, 300)
			}
		case "renew":
			if s.From, s.Until = one(0, 0, 0, 10), one(30, 700, 2000); r.IntN(2) == 0 {
				terms()
				s.Deductible = one(0, 0, 100000)
			}
			if r.IntN(2) == 0 {
				l.Steps = append(l.Steps, step{At: at, Do: "cancel"})
			}
		case "cancel":
			s.From = one(0, 0, 10, 100)
		case "move":
			switch s.Earlier = word("", "", "keep"); r.IntN(7) {
			case 0, 5:
				s.To = word("first", "mean", "kind", "tight", "loose", "poison")
			case 1, 6:
				s.Feed = word("true", "dead", "own", "own", "other")
			case 2:
				terms()
			default:
				s.Agreed, s.Earlier = true, word("", "", "keep", "keep", "replace")
			}
		}
		s.At = at
		l.Steps = append(l.Steps, s)
	}
	if len(losses) > 0 {
		after := losses[r.IntN(len(losses))]
		i := slices.IndexFunc(l.Steps, func(s step) bool { return s.Do == "loss" && s.At == after })
		i = min(i+one(0, 0, 1, 3), len(l.Steps)-1)
		l.Steps = slices.Insert(l.Steps, i+1, step{At: l.Steps[i].At, Do: "cut"})
	}
	return l
}

// withVagueSpans has the pages give some of a life's losses only by their week, month or year, or with no date.
func withVagueSpans(draw func(seed int) life) func(seed int) life {
	return func(seed int) life {
		l, r := draw(seed), rand.New(rand.NewPCG(uint64(seed), 10))
		l.Edited = r.IntN(2) == 0
		for i, s := range l.Steps {
			if s.Do == "loss" {
				l.Steps[i].Width = []int{0, 0, 0, 7 * 24, 7 * 24, 30 * 24, 365 * 24, -24}[r.IntN(8)]
			}
		}
		for i, s := range l.Steps {
			l.Steps[i].Stays = s.Earlier == "keep" && r.IntN(2) == 0
		}
		return l
	}
}

// without leaves out some steps. isLate says whether one comes after the cut.
func (l life) without(drop func(s step, isLate bool) bool) life {
	all, isLate := l.Steps, false
	l.Steps = nil
	for _, s := range all {
		if !drop(s, isLate) {
			l.Steps = append(l.Steps, s)
		}
		isLate = isLate || s.Do == "cut"
	}
	return l
}

// shrink leaves out steps and zeroes fields, for as long as the life still breaks a rule.
func (l life) shrink(breaks func(life) string) life {
	for shrunk := true; shrunk; {
		shrunk = false
		try := func(edit func(*life)) {
			simpler := l
			simpler.Steps = slices.Clone(l.Steps)
			if edit(&simpler); !reflect.DeepEqual(simpler, l) && slices.ContainsFunc(simpler.Steps, func(s step) bool { return s.Do == "cut" }) && breaks(simpler) != "" {
				l, shrunk = simpler, true
			}
		}
		for _, n := range []int{4, 2, 1} {
			for i := len(l.Steps) - n; i >= 0; i-- {
				try(func(l *life) { l.Steps = slices.Delete(l.Steps, min(i, len(l.Steps)), min(i+n, len(l.Steps))) })
			}
		}
		for field := range reflect.TypeFor[life]().NumField() {
			try(func(l *life) { reflect.ValueOf(l).Elem().Field(field).SetZero() })
		}
		for i := range l.Steps {
			for _, field := range strings.Fields("Late ByDay Width Share Payer Appealed Shift Payout Threshold Limit Deductible From Until To Feed Earlier Agreed") {
				if field == "Feed" && l.Steps[i].Feed == "own" && !l.Steps[i].changes() { // It would come true.
					continue
				}
				try(func(l *life) { reflect.ValueOf(&l.Steps[i]).Elem().FieldByName(field).SetZero() })
			}
		}
	}
	return l
}

// traits names what a shrunk life needs, so that each sort of failure is printed once.
func (l life) traits() string {
	words := []string{l.Pays, l.Settle}
	for word, has := range map[string]bool{"vague": l.Vague, "zone": l.Zone != "", "differ": l.Differ, "rolls": l.Rolls, "null": l.Null, "window": l.Window > 0, "limit": l.Limit > 0, "waiting": l.Wait > 0} {
		if has {
			words = append(words, word)
		}
	}
	for _, s := range l.Steps {
		if s.changes() {
			words = append(words, s.Do, s.To, s.Feed, s.Earlier, strings.Repeat("limit", min(s.Limit, 1)))
		}
	}
	slices.Sort(words)
	return strings.TrimSpace(strings.Join(slices.Compact(words), " "))
}
