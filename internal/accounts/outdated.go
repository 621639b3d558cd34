package accounts

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An upgrade can bring a policy that today's rules would refuse. Its cover goes on, but it needs
// a move: until then its questions end undetermined at once, and they can be asked again afterward.

// tellAgainAfter is how long the news of that waits while it cannot be told, as when its owner is suspended.
const tellAgainAfter = 10 * time.Second

const needsMove = "the policy needs a move to a new version of its template, since "

var errPayChanged = errors.New(needsMove + "a param that settle.pay reads was changed within a period of cover; use it only in award or limit")

func (t *Template) needsMove() string {
	if t.outdated == nil {
		return ""
	}
	return fmt.Sprintf("%sthe rules no longer take %s: %v", needsMove, t.Name, t.outdated)
}

// NeedsMove says why a policy's questions get no answer, or is "".
func (b *Books) NeedsMove(c *Contract) string { return c.needsMove(b.Template(c.Template)) }

func (c *Contract) needsMove(t *Template) string {
	if t.outdated == nil && c.Outdated {
		return errPayChanged.Error()
	}
	return t.needsMove()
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
	if ask.Case.Template().PayReadsState() && b.Peek(ask.Contract).Under(ask.Edition).Outdated {
		return errPayChanged
	}
	return nil
}

// noteOutdated looks at a policy that an earlier release stored, and books the news if it needs a move.
func (b *Books) noteOutdated(c *Contract) {
	c.Outdated = c.checkPeriods(b.Template(c.Template).parsed) != nil
	if b.NeedsMove(c) != "" && c.End() > b.Now.Unix-sweepsReachBack.Milliseconds() {
		b.schedule(b.Now.Unix, tellChore, c.Owner+"\x00"+c.ID)
	}
}

// tellNeedsMove asks a question on a policy that needs a move. Its result reaches the parties as any other does, with the reason.
func (b *Books) tellNeedsMove(s *shift, name string) {
	_, id, _ := strings.Cut(name, "\x00")
	c := b.fetch(s, id)
	if b.NeedsMove(c) == "" {
		return
	}
	news := record.Submission{App: Watcher, Key: id + "/needs_move", Args: b.Template(c.Template).parsed.AnyArgs()}
	if _, _, told := s.questions.Asked(record.QuestionFor(Watcher, news.Key), b.Now.Height); told { // after an earlier upgrade
		news.Key = fmt.Sprintf("%s/rules-%d/needs_move", id, record.Rules)
	}
	if refusal := b.open(s, c, &Ask{Submission: news, IsNotice: true}); refusal != nil && refusal.Code != Invalid {
		b.schedule(b.Now.Unix+tellAgainAfter.Milliseconds(), tellChore, name)
	}
}
