package liar

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A window is the payer's chance to appeal.
type window struct {
	traffic.Claim
	id     record.QuestionID
	payer  string
	lasts  time.Duration
	pays   bool
	filer  uint64 // picks the liar whose turn it is
	opened uint64 // the height
}

// payersWindows returns those that a block opened, if any liars have a use for them.
func (g *Gang) payersWindows(now time.Duration, notices []kernel.Notice) (windows []window) {
	if len(g.members[scenario.Spam])+len(g.members[scenario.Bribed])+len(g.members[scenario.Stealth]) == 0 {
		return nil
	}
	for _, notice := range notices {
		q := notice.Question
		opened := q.Windows[certificate.Payer]
		byClaimant := notice.Kind == kernel.Upheld && q.Appeals[notice.Appeal-1].Side == certificate.Claimant
		if notice.Kind == kernel.Appealed || notice.Kind == kernel.Parked || byClaimant || opened.IsZero() {
			continue
		}
		if c, known := g.oracle.Lookup(q.Contract, q.Submission.Args, max(0, now)); known {
			filer := uint64(g.roll.For(string(q.ID[:])))
			windows = append(windows, window{c, q.ID, q.Owner, q.Limits.Window, q.Outcome().Ruling.Award > 0, filer, opened.Height})
		}
	}
	return windows
}

// A plannedAppeal waits for the end of its window, to hold its contract up for longest.
type plannedAppeal struct {
	at      time.Duration
	request record.Request
}

// lastMoment is how long before a window closes an appeal is sent, so that it still gets in.
const lastMoment = 2500 * time.Millisecond

// appealAsPayer plans an appeal if it is this liar's turn, and reports whether it is.
func (l *Liar) appealAsPayer(w window) bool { return l.appealAfter(w, w.lasts-lastMoment) }

func (l *Liar) appealAfter(w window, wait time.Duration) bool {
	if w.filer%uint64(len(l.members[l.role(l.self)])) != uint64(l.rank) {
		return false
	}
	appeal := record.Request{Kind: record.Appeal, App: w.payer, Key: fmt.Sprint(w.id, "-", w.opened), Subject: w.id.String()}
	l.asPayer(&appeal)
	l.appeals = append(l.appeals, plannedAppeal{l.now + wait, appeal})
	return true
}

func (l *Liar) fileAppeals() {
	for len(l.appeals) > 0 && l.appeals[0].at <= l.now {
		l.lies.Requests, l.appeals = append(l.lies.Requests, l.appeals[0].request), l.appeals[1:]
		l.Acts.Add(1)
	}
}
