package accounts

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An upgrade can bring a policy that today's rules would refuse. Its cover goes on, but it needs
// a move: until then its questions end undetermined at once, and they can be asked again afterward.

// tellAgainAfter is how long the news of that waits while it cannot be told, as when its owner is suspended.
const tellAgainAfter = 10 * time.Second

// NeedsMove says why a policy's questions get no answer, or is "".
func (b *Books) NeedsMove(c *Contract) string {
	const advice = "the policy needs a move to a new version of its template, since "
	if t := b.Template(c.Template); t.outdated != nil {
		return fmt.Sprintf("%sthe rules no longer take %s: %v", advice, t.Name, t.outdated)
	} else if c.Outdated {
		return advice + "a param that settle.pay reads was amended within a period of cover; use it only in award or limit"
	}
	return ""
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
	if refusal := b.open(s, c, &Ask{Submission: news}); refusal != nil && refusal.Code != Invalid {
		b.schedule(b.Now.Unix+tellAgainAfter.Milliseconds(), tellChore, name)
	}
}
