package accounts

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Watcher is the application in whose name watches ask. Nobody can enrol it, so
// nobody can take one of its keys first.
const Watcher = "tallyhall:watch"

const (
	// A check waits out faults for one turn of its schedule, within these bounds.
	minCheckPatience, maxCheckPatience = 30 * time.Second, 5 * time.Minute
	// abandonAfter gives up on a check whose policy was quarantined while it was under way.
	abandonAfter = 2 * maxCheckPatience

	// A subject on which validators keep splitting is checked half as often each time, within
	// these bounds. Such a hearing is the costliest, and each is a chance to pay by luck.
	maxDoublings, longestRest = 6, time.Hour

	// An answer within the tolerance of the finding is noise, or a small correction.
	// It is heard surely once nearStreak checks running have given it, and at most
	// maxNear times for one finding, or a close call would pay in the end by luck.
	nearStreak, maxNear = 3, 2
)

// A doubt follows the answers that differ from a watch's finding, until a sure count has spoken.
type doubt struct {
	Answer  []byte // packed
	Streak  int
	Tries   int
	Splits  int  // checks running on which the validators disagreed
	Confirm bool // the next check needs a sure count
}

// scheduleCheck spreads the watches over their period by subject. So those of
// different applications on one subject fall in one block, and share its hearing.
func (b *Books) scheduleCheck(w *Watch, rest time.Duration) {
	every := w.Every().Milliseconds()
	phase := int64(binary.BigEndian.Uint32(w.Subject[:]))
	after := b.Now.Unix + rest.Milliseconds()
	w.Due = after + every - ((after+phase)%every+every)%every
	b.schedule(w.Due, checkChore, w.name())
}

func (b *Books) check(s *shift, name string, at int64) {
	w := b.watch(name)
	if w == nil || w.Due != at {
		return
	}
	b.scheduleCheck(w, 0)
	if w.Claims.Again {
		b.startClaims(w)
	}
	if w.Checking == 0 || b.Now.Unix > w.Checking+abandonAfter.Milliseconds() {
		b.openCheck(s, w)
	}
	b.keepWatch(w)
}

// openCheck asks the watch's question, on the first of its policies that is not quarantined.
func (b *Books) openCheck(s *shift, w *Watch) {
	if owner := b.Accounts[w.Owner]; owner.Cap.PauseWatches && b.cappedUntil(owner, 0) != 0 {
		w.Trouble = "the check was refused: " + b.atCap(owner).Error()
		return
	}
	var refused *Refusal
	for _, id := range b.Members(w, len(b.Emergency.Contracts)+1) {
		c := b.fetch(s, id)
		refused = b.open(s, c, &Ask{
			Submission: record.Submission{App: Watcher, Key: fmt.Sprintf("%s/%x/%d", w.Owner, w.Subject, b.Now.Height), Args: c.Watch.Args},
			Check:      true, Sure: w.Doubt.Confirm,
			Patience: min(max(w.Every(), minCheckPatience), maxCheckPatience),
		})
		if !b.Held(id) {
			break
		}
	}
	if refused != nil {
		w.Trouble = "the check was refused: " + refused.Error()
		return
	}
	w.Checking = b.Now.Unix
}

// A Finding is what came of a check.
type Finding struct {
	Answer  contract.Answer // as the seats gave it, unresolved; zero if there was none
	Sure    bool
	Split   bool   // there was none because the validators disagreed
	Trouble string // why there was none, in words for the watch's owner
	Tokens  record.Tokens
}

// Checked takes the end of a check. One that finds nothing new writes nothing for any policy.
func (b *Books) Checked(ask *Ask, found Finding) {
	owner, rest, _ := strings.Cut(ask.Key, "/")
	subject, _, _ := strings.Cut(rest, "/")
	w := b.watch(owner + "\x00" + subject)
	if w == nil || w.Checking != ask.Unix {
		return // it was abandoned, or its policies have all gone
	}
	w.Checking, w.Trouble, w.Tokens = 0, found.Trouble, w.Tokens.Plus(found.Tokens)
	switch {
	case found.Split:
		rest := min(w.Every()<<min(w.Doubt.Splits, maxDoublings), longestRest) - w.Every()
		w.Doubt.Splits++
		b.scheduleCheck(w, max(rest, 0))
	case !found.Answer.IsZero():
		w.Checked, w.Doubt.Splits = b.Now.Unix, 0
		b.weigh(w, ask.Case, found)
	}
	b.keepWatch(w)
}

// weigh lets only a sure count change a finding, since nobody is there to appeal its "no".
func (b *Books) weigh(w *Watch, asCase *contract.Case, found Finding) {
	answer := found.Answer
	if w.Finding == nil { // Pages vanish, so not even at the deadline does silence undo a report.
		answer = asCase.Resolve(answer)
	}
	news, near := w.compare(asCase, answer)
	w.Doubt.Confirm = news && !found.Sure
	switch {
	case !news:
	case !found.Sure:
		w.Due = b.Now.Unix + 1
		b.schedule(w.Due, checkChore, w.name())
	default:
		tries := 0
		if near {
			tries = w.Doubt.Tries
		}
		w.Finding, w.Found, w.Doubt = answer.JSON(), b.Now.Unix, doubt{Tries: tries}
		b.startClaims(w)
	}
}

// compare says whether an answer is news, and whether it is within the tolerance of the finding.
func (w *Watch) compare(asCase *contract.Case, answer contract.Answer) (news, near bool) {
	if answer.Inconclusive() != "" {
		return false, false // pages vanish, and that undoes no report
	}
	template := asCase.Template()
	settled, err := template.ParseResult(w.Finding)
	if err != nil || !asCase.Alike(settled, answer) {
		return true, false
	}
	packed, d := template.Pack(template.WithoutText(answer)), &w.Doubt
	if d.Confirm {
		return d.Streak == nearStreak && !bytes.Equal(packed, template.Pack(template.WithoutText(settled))), true
	}
	switch {
	case bytes.Equal(packed, template.Pack(template.WithoutText(settled))) || d.Tries >= maxNear:
		d.Answer, d.Streak = nil, 0
	case bytes.Equal(packed, d.Answer) && d.Streak < nearStreak:
		d.Streak++
	default:
		d.Answer, d.Streak = packed, 1
	}
	if d.Streak == nearStreak {
		d.Tries++
	}
	return d.Streak == nearStreak, true
}
