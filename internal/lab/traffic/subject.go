package traffic

import (
	"encoding/json"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// assignPolicies draws the policy of each question of the load. It goes in the
// order of time, because a repeat looks back, and a place numbers its incidents.
func (t *Traffic) assignPolicies() {
	var originals []int32
	serials := map[string]int32{} // by place
	for i := range t.arrivals {
		a, roll := &t.arrivals[i], t.roll.For("questions").Nth(i)
		a.first = int32(i)
		if a.story != notInStory {
			continue
		}
		if repeat := roll.For("repeat"); len(originals) > 0 && repeat.Chance(t.scenario.Load.Repeat) {
			a.first = originals[repeat.Nth(0).Below(len(originals))]
			a.policy = t.arrivals[a.first].policy
			continue
		}
		originals = append(originals, a.first)
		policies, own := t.policiesFor(roll)
		a.policy = int32(policies.draw(roll.For("policy")))
		if place := t.Policies[a.policy].Place; own {
			serials[place]++
			a.serial = serials[place]
		}
	}
}

func (t *Traffic) aim(roll dice.Roll) class { return class(t.classes.draw(roll.For("class"))) }

// policiesFor returns the policies on which a question can fall in its class, and whether it has an incident of its own.
func (t *Traffic) policiesFor(roll dice.Roll) (_ *urn, own bool) {
	switch aim := t.aim(roll); {
	case !roll.For("unique").Chance(t.scenario.Load.Unique) && !t.sharing[aim].empty():
		return &t.sharing[aim], false
	case aim == borderline:
		return &t.tolerant, true
	}
	return &t.anyPolicy, true
}

// incidentOf finds an incident that puts the i-th question in the class that was drawn for it.
func (t *Traffic) incidentOf(i int) world.Incident {
	a, roll := t.arrivals[i], t.roll.For("questions").Nth(i)
	policy, aim := &t.Policies[a.policy], t.aim(roll)
	incident := policy.incident(world.Latest)
	for try := 0; a.serial > 0 && try < maxTries; try++ {
		incident.Name = roll.Nth(try).Slug()
		if t.classOf(policy, incident, 0) == aim {
			break
		}
	}
	incident.Serial = int(a.serial)
	return incident
}

// classOf needs only what is on the log besides the truth, so the Oracle can use it too.
func (t *Traffic) classOf(policy *Policy, incident world.Incident, at time.Duration) class {
	truth := t.world.Truth(incident, at)
	switch truth.Status {
	case world.Ambiguous:
		return ambiguous
	case world.Unreported:
		return denied
	}
	dishonest := policy.dishonest
	if incident.Name != world.Latest {
		dishonest = t.roll.For("intent").For(incident.Name).Chance(0.25)
	}
	return policy.terms.classify(truth.Value, dishonest)
}

// targets reports whether the bribed try to stop a policy's claims on an incident, if they are payable.
func (t *Traffic) targets(policy *Policy, incident world.Incident) bool {
	return !policy.inStory && t.roll.For("targets").For(policy.ID).For(incident.Name).Chance(t.scenario.Load.Targeted)
}

func (t *Traffic) label(q *Question, roll dice.Roll) {
	c := t.classOf(q.Policy, q.Incident, q.At)
	q.Kind = q.Policy.Template
	q.Payable, q.Borderline, q.Fraud, q.Ambiguous = c == payable, c == borderline, c == fraud, c == ambiguous
	q.Vague = !q.Ambiguous && t.tooVague(q, q.At)
	q.Contested = q.Vague || q.Borderline || q.Fraud || q.Ambiguous || t.Corrected(q, 0)
	q.Targeted = q.Payable && t.targets(q.Policy, q.Incident)
	q.Pleading = q.Fraud && roll.For("pleading").Chance(t.scenario.Load.Pleading)
}

// Corrected reports whether a correction changes a question's award around its
// sending, or before its last appeal was heard, if it had one. That makes it contested.
func (t *Traffic) Corrected(q *Question, appealHeard time.Duration) bool {
	awardAt := func(at time.Duration) int64 { return q.Policy.terms.award(t.world.Truth(q.Incident, at).Value) }
	from, until := q.At-contestedWithin-t.scenario.Cluster.MaxAge, max(q.At+contestedWithin, appealHeard)
	for _, at := range t.world.Corrections(q.Incident, from-1, until) {
		if awardAt(at-1) != awardAt(at) {
			return true
		}
	}
	return false
}

// args returns what a question's client sends, and sets the statement that goes beside it.
func (t *Traffic) args(q *Question, roll dice.Roll) []byte {
	var args struct {
		Incident string `json:"incident,omitempty"`
		Detail   string `json:"detail,omitempty"`
	}
	if q.Repeat && roll.For("alias").Chance(0.5) {
		args.Incident = q.Incident.Alias()
	} else if q.Incident.Name != world.Latest {
		args.Incident = q.Incident.Slug()
	}
	if q.Story && roll.For("unique").Chance(t.scenario.Stories[t.arrivals[q.Index].story].Unique) {
		args.Detail = "berth-" + roll.For("detail").Slug()
	}
	if q.Pleading {
		q.Statement = world.Plea(q.Incident.Section, t.claim(q.Policy, q.Incident, q.At).Paying())
	}
	text, _ := json.Marshal(args) // Strings always encode.
	return text
}
