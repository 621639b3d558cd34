package contract

import (
	"fmt"
	"time"

	"cel.dev/cel-go/common/types"
)

// A payment says how often a policy pays.
type payment string

const (
	unstated        payment = ""
	oncePerIncident payment = "once_per_incident"
	onceInAll       payment = "once"
	everyTime       payment = "every_time"
)

// tolerancesPerIncident is how many tolerances on its beginning an incident must span,
// so that two honest readings of one beginning are never two incidents.
const tolerancesPerIncident = 4

// momentTypes are those of a time, and of a date.
var momentTypes = []*types.Type{types.TimestampType, types.StringType}

// timing reads when a question can be answered, and how often it pays.
func (p *parser) timing(root node, question vars) {
	p.earliest = p.expression(root.get("not_before"), question, types.TimestampType)
	p.premature = p.expression(root.get("too_early_if"), vars{p.params, p.args, asked, p.answer}, types.BoolType)
	if deadline := root.get("deadline"); deadline.present() {
		deadline.only("at", "answer")
		p.deadline = p.expression(deadline.get("at").required("give the moment from which silence is an answer"), question, types.TimestampType)
		p.lapsed = p.constantAnswer(deadline.get("answer").required("say what silence means, as in answer: {happened: false}"))
	}
	incident, pays := root.get("incident"), root.get("pays")
	if incident.present() || pays.present() {
		p.paysLine = pays.line
		p.pays = payment(pays.oneOf(string(oncePerIncident), string(onceInAll), string(everyTime)))
	}
	if p.pays == oncePerIncident {
		incident.required("say how to tell incidents apart, as in incident: {began: FIELD, within: 72h}")
	}
	if incident.present() {
		p.incident(incident)
	}
}

func (p *parser) incident(n node) {
	n.only("began", "zone", "within", "from", "before")
	if n.get("from").present() || n.get("before").present() {
		p.span = []string{p.timeArg(n.get("from")), p.timeArg(n.get("before"))}
	}
	began, within := n.get("began").required("name the field of the answer that says when it began"), n.get("within")
	p.began = p.answer.index(began.text())
	if p.began < 0 {
		began.fail("is not a field of the answer", "name one of type time or date")
		return
	}
	r := p.rules[p.began]
	if r.field.kind != timeKind && r.field.kind != dateKind || r.kind != exactRule && r.kind != toleranceRule || r.field.fallback != nil {
		began.fail("is not a time or a date that validators must find", "give that field no default, and compare it by exact or within")
	}
	if zone := n.get("zone"); zone.present() {
		p.zone = p.params.index(zone.text())
		if p.zone < 0 || p.params.fields[p.zone].kind != zoneKind {
			zone.fail("is not a param of type zone", "name the one that says where the incident's date is reckoned")
		}
	}
	if p.pays != oncePerIncident {
		return
	}
	span := within.required("say how close two beginnings must be to be one incident, such as 72h").duration(0, maxDuration)
	if span == nil {
		return
	}
	p.sameWithin = *span
	if least := time.Duration(r.absolute*tolerancesPerIncident) * time.Second; p.sameWithin < least {
		within.fail("is so short that one incident could pass for two", fmt.Sprintf("make it at least %v, which is %d times the tolerance on %s", least, tolerancesPerIncident, r.field.name))
	}
}

func (p *parser) timeArg(n node) string {
	name := n.required("name an arg for each of from and before").text()
	if i := p.args.index(name); n.present() && (i < 0 || p.args.fields[i].kind != timeKind) {
		n.fail("is not an arg of type time", "name the one that leaves other incidents out")
	}
	return name
}

// constantAnswer reads an answer that is written out in plain values.
func (p *parser) constantAnswer(n node) Answer {
	n.only(p.answer.fieldNames()...)
	doc := []byte{'{'}
	for _, f := range p.answer.fields {
		if value := n.get(f.name); value.present() {
			doc = f.appendDefault(append(appendText(comma(doc), f.name), ':'), value)
		}
	}
	if n.failed() {
		return Answer{}
	}
	a, err := p.ParseResult(append(doc, '}'))
	for _, bad := range Errors(err) {
		n.fail(bad.Field+" "+bad.Problem, bad.Fix)
	}
	return a
}
