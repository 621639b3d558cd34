package hall_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// appealedAfter has a "no" accepted among 100, lets something happen, and returns the record once an appeal has been heard.
func appealedAfter(t *testing.T, window time.Duration, side certificate.Side, meanwhile func(*crowd)) (*crowd, *certificate.Question) {
	c := newCrowd(t, 100, func(cfg *hall.Config) { cfg.AppealWindow = window })
	c.alone = false
	c.agreeOn(`{"hours": 12}`)
	id := c.accept()
	meanwhile(c)
	c.appeal(id, side)
	return c, c.end(id)
}

func (c *crowd) sureRisk(q *certificate.Question, round int) float64 {
	r := &q.Rounds[round]
	return c.hall.RosterOf(r.Hearing.Draw.Epoch).Ladders(r.Hearing, c.hall.Case(q).Template(), q, r.Appeal).SureRisk
}

func TestAnAppealHasOneDrawWhoeverFilesItAndWhenever(t *testing.T) {
	t.Parallel()
	_, first := appealedAfter(t, 5*time.Second, certificate.Payer, func(*crowd) {})
	_, later := appealedAfter(t, 5*time.Second, certificate.Claimant, func(c *crowd) {
		c.down[3] = true // It would be drawn last by now,
		c.claim(7, 1)    // and the hearing has another number.
	})
	one, other := first.Rounds[1].Hearing, later.Rounds[1].Hearing
	if one.ID == other.ID || one.Draw.Height != first.Accepted.Height || one.Draw.Seed != other.Draw.Seed || !slices.Equal(one.Draw.Last, other.Draw.Last) {
		t.Errorf("the draws are %+v and %+v", one.Draw, other.Draw)
	}
	if first.Rounds[1].Count.Sure {
		t.Error("a first appeal of an ordinary count needed a sure one")
	}
}

func TestAnAppealIsDrawnAfreshWithStricterBarsOnceItsDrawIsStale(t *testing.T) {
	t.Parallel()
	c, ahead := appealedAfter(t, 5*time.Second, certificate.Claimant, func(*crowd) {})
	usual := c.sureRisk(ahead, 1)
	for name, meanwhile := range map[string]func(*crowd){
		"a halt":      func(c *crowd) { c.now = c.now.Add(certificate.LongestLead) },
		"a new epoch": func(c *crowd) { c.swapValidators(reads(12), 5) },
	} {
		c, q := appealedAfter(t, 5*time.Second, certificate.Claimant, meanwhile)
		if h := q.Rounds[1].Hearing; h.Draw.Height != h.Called.Height || c.sureRisk(q, 1) > usual/100 {
			t.Errorf("after %s, an appeal at height %d has the draw %+v and a risk of %g, for the usual %g", name, h.Called.Height, h.Draw, c.sureRisk(q, 1), usual)
		}
	}
}

func TestNoAppealIsDrawnAheadUnderALongWindow(t *testing.T) {
	t.Parallel()
	c, ahead := appealedAfter(t, certificate.LongestLead, certificate.Claimant, func(*crowd) {})
	usual := c.sureRisk(ahead, 1)
	c, q := appealedAfter(t, certificate.LongestLead+time.Second, certificate.Claimant, func(*crowd) {})
	if h := q.Rounds[1].Hearing; ahead.Rounds[1].Hearing.Draw.Ahead == 0 || h.Draw.Height != h.Called.Height || c.sureRisk(q, 1) != usual {
		t.Errorf("an appeal at height %d has the draw %+v and a risk of %g, for the usual %g", h.Called.Height, h.Draw, c.sureRisk(q, 1), usual)
	}
}

// The seal that an appeal needs is then older than those of some hearings that were called before it.
func TestAnAppealThatIsFiledBeforeItsSealWaitsForThatOne(t *testing.T) {
	t.Parallel()
	c, q := appealedAfter(t, 5*time.Second, certificate.Claimant, func(c *crowd) {
		var held []hall.Seal
		until := c.hall.Now().Height + 3
		c.tamper = func(b *hall.Block) {
			if held, b.Seals = append(held, b.Seals...), nil; b.Height > until {
				b.Seals, held = held, nil
			}
		}
		c.claim(2, 1)
	})
	c.finish()
	if h := q.Rounds[1].Hearing; h.Draw.Ahead == 0 || q.Appeals[0].Result != certificate.Lost {
		t.Errorf("it is %s, by the draw %+v", tellOf(q), h.Draw)
	}
}

func TestVerifyTakesNoOtherDrawForOneThatWasMadeAhead(t *testing.T) {
	t.Parallel()
	c, honest := appealedAfter(t, 5*time.Second, certificate.Claimant, func(*crowd) {})
	whole, _ := certificate.Encode(honest)
	for name, forge := range map[string]func(*certificate.Question, *certificate.Draw){
		"another question's": func(q *certificate.Question, _ *certificate.Draw) { q.ID = record.QuestionID{1} },
		"another seal's":     func(_ *certificate.Question, d *certificate.Draw) { d.Height++ },
		"a stale one": func(q *certificate.Question, _ *certificate.Draw) {
			q.Appeals[0].Filed.Unix += certificate.LongestLead.Milliseconds()
			q.Rounds[1].Hearing.Called = q.Appeals[0].Filed
		},
	} {
		q := must(certificate.Decode(whole))
		draw := &q.Rounds[1].Hearing.Draw
		seal, _ := sealOf(draw.Height)
		forge(q, draw)
		sealed := func(height uint64) (record.Digest, bool) { // The forger is given the seal that it wants.
			if height == draw.Height {
				return seal, true
			}
			return sealOf(height)
		}
		err := certificate.Verify(q, certificate.Context{Case: c.hall.Case(honest), Roster: c.hall.RosterOf, Seal: sealed})
		if err == nil || err.Error() != "round 2: its hearing was not drawn by the block that called for it" {
			t.Errorf("%s: %v", name, err)
		}
	}
}
