package accounts

import (
	"math"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An event is all that one policy counts as the same incident: whatever began
// within the template's hours of the first beginning to be awarded anything.
// Events are on the shelf by that beginning, so finding one takes no longer
// for a policy's ten thousandth than for its first. Times are Unix seconds.
type event struct {
	_           struct{} `cbor:",toarray"`
	Anchor      int64
	First, Last int64 // the beginnings within those hours that have been settled
	Award       int64 // the highest so far
}

// distance says how far an incident is from an event, if it is part of it.
//
// One that began at the very edge of the hours may be found inside them by one
// hearing, and outside by the next. So whatever is as good as a beginning that
// has joined the event joins it too, though it widens nothing.
func (e *event) distance(in contract.Incident) (seconds int64, belongs bool) {
	seconds = max(in.Began-e.Anchor, e.Anchor-in.Began)
	return seconds, seconds <= in.Within || e.First-in.Slack <= in.Began && in.Began <= e.Last+in.Slack
}

// eventOf returns the nearest event that an incident is part of, or else a new one.
func (b *Books) eventOf(contract string, in contract.Incident) event {
	nearest, least := event{Anchor: in.Began, First: in.Began, Last: in.Began}, int64(math.MaxInt64)
	reach := in.Within + in.Slack
	for _, value := range shelving.Under(b.host.Shelf, incidentSection.key(contract), appendTime(nil, in.Began-reach)) {
		e := shelving.Decode[event](value)
		if e.Anchor > in.Began+reach {
			break
		}
		if seconds, belongs := e.distance(in); belongs && seconds < least {
			nearest, least = *e, seconds
		}
	}
	return nearest
}

// noteAward adds an incident to its event, and keeps that.
func (b *Books) noteAward(contract string, e event, in contract.Incident, award int64) {
	if seconds, _ := e.distance(in); seconds <= in.Within {
		e.First, e.Last = min(e.First, in.Began), max(e.Last, in.Began)
	}
	e.Award = max(e.Award, award)
	b.put(appendTime(incidentSection.key(contract), e.Anchor), e)
}
