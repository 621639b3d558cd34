package contract

import (
	"fmt"
	"math/bits"
	"regexp"
	"strings"

	"cel.dev/cel-go/common/types"
)

// A Deductible is what the holder bears of a period's losses: the first Amount of their awards, and a part of the rest.
// Two are equal just if they pay alike.
type Deductible struct {
	Amount   int64
	Pays, Of int64 // past the amount, the policy pays this fraction, which is in its lowest terms
}

// NoDeductible is that of a template which has none.
var NoDeductible = Deductible{Pays: 1, Of: 1}

// Share returns the policy's part of a sum, rounded down. The sum is not negative.
func (d Deductible) Share(sum int64) int64 {
	high, low := bits.Mul64(uint64(sum), uint64(d.Pays))
	part, _ := bits.Div64(high, low, uint64(d.Of))
	return int64(part)
}

// deductibleRule has the expressions that give a [Deductible]. They read only the params.
type deductibleRule struct{ amount, pays, of *program }

func (r deductibleRule) programs() []*program { return []*program{r.amount, r.pays, r.of} }

// HasDeductible reports whether the template pays by the incident with an aggregate deductible, as a key or spelled out
// in settle.pay. That then takes the place of settle.pay.
func (t *Template) HasDeductible() bool { return t.deductible.amount != nil && t.PaysByIncident() }

// Deductible returns the aggregate deductible of a period of cover under these terms, or [NoDeductible].
func (t *Terms) Deductible() (Deductible, error) {
	d, rule := NoDeductible, t.template.deductible
	if !t.template.HasDeductible() {
		return d, nil
	}
	for i, value := range []*int64{&d.Amount, &d.Pays, &d.Of} {
		var err error
		if p := rule.programs()[i]; p != nil {
			*value, err = p.evalInt(&scope{terms: t})
		}
		if err != nil {
			return NoDeductible, err
		}
	}
	switch {
	case d.Amount < 0:
		return NoDeductible, rule.amount.failure(fmt.Sprintf("is %d", d.Amount), "a deductible must not be negative")
	case d.Pays < 0 || d.Pays > d.Of || d.Of == 0:
		return NoDeductible, rule.pays.failure(fmt.Sprintf("gives a share of %d in %d", d.Pays, d.Of), "a share is from 0 to 100 percent")
	}
	common := greatestCommonDivisor(d.Pays, d.Of)
	d.Pays, d.Of = d.Pays/common, d.Of/common
	return d, nil
}

func greatestCommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// readDeductible reads `deductible: AMOUNT`, or `deductible: {amount: AMOUNT, share: PERCENT}`.
func (p *parser) readDeductible(n, pay node) {
	if !n.present() {
		p.readSpelledDeductible(pay)
		return
	}
	amount := n
	if !n.is(scalar) {
		n.only("amount", "share")
		amount = n.get("amount").required("say how much of each period's awards the holder bears")
		if share := n.get("share"); share.present() {
			p.deductible.pays = p.expression(share, vars{p.params}, types.IntType)
			p.deductible.of = p.derived(share, "100")
		}
	}
	p.deductible.amount = p.expression(amount, vars{p.params}, types.IntType)
	if !p.PaysByIncident() {
		n.fail("is only for a policy that pays once for each incident", "add incident: {began: FIELD, within: 72h}, and leave pays out")
	}
	if pay.present() {
		pay.fail("cannot stand beside deductible", "work out what each loss is worth in award, and give a percentage as deductible: {amount: AMOUNT, share: PERCENT}")
	}
}

// deductibleAsPay matches a settle.pay that takes off an aggregate deductible, once its spaces are removed.
// Its groups are the amount, the field of the state that sums the awards, and the arithmetic that follows.
var deductibleAsPay = regexp.MustCompile(`^math\.greatest\(award-math\.greatest\((params\.\w+|\d+)-state\.(\w+),0\),0\)((?:[*/](?:params\.\w+|\d+))*)$`)

// payAsDeductible returns the groups of [deductibleAsPay], or nil if settle.pay is anything else.
func (t *Template) payAsDeductible() []string {
	if !t.PayReadsState() {
		return nil
	}
	match := deductibleAsPay.FindStringSubmatch(withoutSpaces(t.pay.source))
	if match == nil {
		return nil
	}
	if update := t.update[t.state.index(match[2])]; update == nil || withoutSpaces(update.source) != "state."+match[2]+"+award" {
		return nil
	}
	return match[1:]
}

// readSpelledDeductible reads a settle.pay that does just what `deductible` does as that key. It keeps
// settle.pay too, since results that were paid by that line are checked against it.
func (p *parser) readSpelledDeductible(pay node) {
	groups := p.payAsDeductible()
	if groups == nil {
		return
	}
	times, over, _ := strings.Cut(groups[2], "/")
	if strings.Contains(over, "*") { // That pays in steps, as /1000*1000 does, and so is no share.
		return
	}
	initial := p.initial[p.state.index(groups[1])].source
	rule := deductibleRule{
		amount: p.derived(pay, fmt.Sprintf("math.greatest(%s - (%s\n), 0)", groups[0], initial)),
		pays:   p.derived(pay, "1"+times),
		of:     p.derived(pay, strings.TrimSuffix("1*"+strings.ReplaceAll(over, "/", "*"), "*")),
	}
	if rule.amount != nil && rule.pays != nil && rule.of != nil {
		p.deductible = rule
	}
}

// derived compiles an expression that is not the author's own, and so counts toward no bound. It returns nil if it is faulty.
func (p *parser) derived(n node, text string) *program {
	prog, bad := p.objects.compile(text, vars{p.params}, types.IntType)
	if bad != nil {
		return nil
	}
	prog.field, prog.line = n.path, n.line
	p.work += prog.work
	return prog
}
