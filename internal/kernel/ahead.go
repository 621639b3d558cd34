package kernel

import (
	"slices"
	"sort"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A lead is what a recent block of this epoch has fixed for the appeals that are drawn ahead from its seal. See [certificate.LongestLead].
type lead struct {
	_    struct{} `cbor:",toarray"`
	At   certificate.Moment
	Last ballot.Set
	Seal record.Digest // zero until it has come
}

// noteLead comes at the end of a block, so who is drawn last is fixed before anybody can know its seal.
func (k *Kernel) noteLead() {
	k.state.Leads = slices.DeleteFunc(k.state.Leads, func(l lead) bool { return k.state.Now.Age(l.At) > certificate.LongestLead })
	if k.out.NeedsSeal {
		k.state.Leads = append(k.state.Leads, lead{At: k.state.Now, Last: k.state.Last})
	}
}

// leadAt returns that of a height, or nil.
func (k *View) leadAt(height uint64) *lead {
	i := sort.Search(len(k.state.Leads), func(i int) bool { return k.state.Leads[i].At.Height >= height })
	if i == len(k.state.Leads) || k.state.Leads[i].At.Height != height {
		return nil
	}
	return &k.state.Leads[i]
}

// drawnAhead returns the draw that was made ahead for a question's present stage, if that may be used at a moment. It has no number yet.
func (k *View) drawnAhead(q *certificate.Question, called certificate.Moment) (d certificate.Draw, ok bool) {
	d.Ahead = q.Ahead(called)
	if d.Ahead == 0 {
		return d, false
	}
	l := k.leadAt(q.StageBefore(q.Stage()).Height)
	if l == nil {
		return d, false
	}
	d.Height, d.Epoch, d.Last = l.At.Height, k.epoch(), l.Last
	if l.Seal != (record.Digest{}) {
		d.Seed = d.SeedFrom(l.Seal)
	}
	return d, true
}

// drawFor returns the draw for the first hearing of a question's present stage. A party's appeal comes before
// its block's moves, so steering sees one that has its draw at once. A review may come after them, and is touched by its seal.
func (k *Kernel) drawFor(q *certificate.Question) certificate.Draw {
	d, ok := k.drawnAhead(q, k.state.Now)
	if !ok {
		return k.draw()
	}
	d.Number = k.state.LastHearing + 1
	return d
}

// awaitSeal keeps the hearings that lack their draws in the order of their seals. An appeal may need an earlier one than those before it.
func (k *Kernel) awaitSeal(h *Hearing) {
	place := len(k.undrawn)
	for place > 0 && k.undrawn[place-1].state.Record.Draw.Height > h.state.Record.Draw.Height {
		place--
	}
	k.undrawn = slices.Insert(k.undrawn, place, h)
}

// NextDraw returns the draw by which an appeal of a question would be heard if it were filed now, once anybody can know that.
func (k *View) NextDraw(id record.QuestionID) (d certificate.Draw, known bool) {
	q := k.questions[id]
	if q == nil || q.state.Record.Status != certificate.Accepted || q.state.Disputed {
		return d, false
	}
	r := q.state.Record
	r.Appeals = append(slices.Clip(r.Appeals), certificate.Appeal{})
	d, ok := k.drawnAhead(&r, k.state.Now)
	return d, ok && d.Seed != record.Digest{}
}
