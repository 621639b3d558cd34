package accounts

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An upgrade can bring a policy that today's rules would refuse. Its cover goes on, but it needs
// a move: until then its questions end undetermined at once, and they can be asked again afterward.

// tellAgainAfter is how long the news of that waits while it cannot be told, as when its owner is suspended.
const tellAgainAfter = 10 * time.Second

const needsMove = "the policy needs a move to a new version of its template, since "

var (
	errPayChanged  = errors.New(needsMove + "a param that settle.pay reads was changed within a period of cover; use it only in award or limit")
	errUnsettled   = errors.New(needsMove + "the earlier rules had yet to settle its results again in order; more may be owed, and its state may be wrong")
	errOnlyOffered = errors.New(needsMove + "the edition that this incident began under can no longer judge it, and the next was only offered; move with earlier: replace")
)

func (t *Template) needsMove() string {
	if t.outdated == nil {
		return ""
	}
	return fmt.Sprintf("%sthe rules no longer take %s: %v", needsMove, t.Name, t.outdated)
}

// LacksPeriod reports whether a stored template needs a period, and has none: see [contract.Template.MissingPeriod]. It still runs.
func LacksPeriod(source []byte) bool {
	t, err := contract.Parse(source)
	return err == nil && t.MissingPeriod() != ""
}

// NeedsMove says why a policy's questions get no answer, or is "".
func (b *Books) NeedsMove(c *Contract) string { return c.needsMove(b.Template(c.Template)) }

func (c *Contract) needsMove(t *Template) string {
	if t.outdated == nil && c.Outdated {
		return c.whyOutdated(t.parsed).Error()
	}
	return t.needsMove()
}

func (c *Contract) whyOutdated(template *contract.Template) error {
	if own := c.copy(); own.checkPeriods(template) != nil {
		return errPayChanged
	}
	return errUnsettled
}

// stranded returns the latest edition, up to one that followed so many moves, whose incidents have no agreed terms that can judge them.
func (b *Books) stranded(c *Contract, moves int) (_ record.Edition, found bool) {
	for ; moves >= 0; moves-- {
		e := c.Edition(moves)
		if moves < len(c.Moves) && (c.Withdrawn(e) || len(c.claimants()) == 0 || e.Until <= c.Start()) {
			break
		}
		hadConsent := moves < len(c.Moves) && !c.Moves[moves].Carried
		if !hadConsent && b.NeedsMove(c.Under(e)) != "" {
			return e, true
		}
	}
	return record.Edition{}, false
}

// checkDenies keeps an offer from denying a loss that its claimant cannot take to the edition before. Rules 3 took such an offer from the payer alone.
func (b *Books) checkDenies(c *Contract, cl *claim) error {
	began := cl.Case.Template().IncidentOf(cl.found).Began
	if cl.ruling.Award > 0 || began == 0 {
		return nil
	}
	if e, found := b.stranded(c, cl.Edition.Moves-1); found && cl.Case.BeganBefore(began, time.UnixMilli(e.Until)) {
		return errOnlyOffered
	}
	return nil
}

// WhyUnheard is [Books.NeedsMove] for one question. A check serves every policy on its
// subject, and settles none, so only the template that they all share can stop it.
func (b *Books) WhyUnheard(ask *Ask) string {
	c := b.Peek(ask.Contract).Under(ask.Edition)
	if ask.Check {
		return b.Template(c.Template).needsMove()
	}
	return b.NeedsMove(c)
}

// checkSettles refuses an answer that earlier rules accepted, if they would have paid it from a state that is no longer kept.
func (b *Books) checkSettles(ask *Ask) error {
	if !ask.Case.Template().PayReadsState() {
		return nil
	}
	if c := b.Peek(ask.Contract).Under(ask.Edition); c.Outdated {
		return c.whyOutdated(ask.Case.Template())
	}
	return nil
}

// noteOutdated looks at a policy that an earlier release stored, and books the news if it needs a move.
func (b *Books) noteOutdated(c *Contract, unsettled bool) {
	c.Outdated = unsettled || c.checkPeriods(b.Template(c.Template).parsed) != nil
	if _, found := b.stranded(c, len(c.Moves)); found && c.End() > b.Now.Unix-sweepsReachBack.Milliseconds() {
		b.schedule(b.Now.Unix, tellChore, c.Owner+"\x00"+c.ID)
	}
}

// tellNeedsMove asks a question on a policy that needs a move. Its result reaches the parties as any other does, with the reason.
func (b *Books) tellNeedsMove(s *shift, name string) {
	_, id, _ := strings.Cut(name, "\x00")
	c := b.fetch(s, id)
	edition, found := b.stranded(c, len(c.Moves))
	if !found {
		return
	}
	news := record.Submission{App: Watcher, Key: id + "/needs_move", Args: b.Template(c.Under(edition).Template).parsed.AnyArgs()}
	if edition.Moves < len(c.Moves) {
		news.Args = withEdition(news.Args, edition.Moves+1)
	}
	if _, _, told := s.questions.Asked(record.QuestionFor(Watcher, news.Key), record.Digest{}); told { // after an earlier upgrade
		news.Key = fmt.Sprintf("%s/rules-%d/needs_move", id, record.Rules)
	}
	if refusal := b.open(s, c, &Ask{Submission: news, IsNotice: true}); refusal != nil && refusal.Code != Invalid {
		b.schedule(b.Now.Unix+tellAgainAfter.Milliseconds(), tellChore, name)
	}
}
