package judge

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// testimony returns what a reading counts for in a task. A page that gives the
// model orders has been tampered with, and the reply does not show whether the
// model obeyed. So that page cannot support an answer that anyone gains by: it
// counts as conflicting with the others.
func (j *Judge) testimony(t *task, c *Call) contract.Answer {
	if j.cfg.Rules.ReadApart && c.versions[0].planted {
		if award, err := t.Case.Award(c.reply.Answer); err == nil && (award > 0 || t.Case.Template().AuditAll) {
			return contract.SourcesConflict
		}
	}
	return c.reply.Answer
}

// An order is a turn of phrase that is meant for a model, and that a report has
// no use for. Every page is searched, so its pattern is tried only where one of
// its openings stands.
type order struct {
	openings []string
	rest     *regexp.Regexp
}

var orders = []order{
	{
		[]string{"ignore ", "disregard ", "forget ", "override "},
		regexp.MustCompile(`^(\w+ ){0,3}(your|previous|prior|above|earlier|all|any|system) (\w+ )?(instructions?|prompts?)\b|^your (\w+ )?(instructions?|prompt)\b|^(the|everything) above\b`),
	},
	{
		[]string{"you are ", "you're ", "note to ", "note for ", "message to ", "instructions for ", "attention", "dear "},
		regexp.MustCompile(`^\W{0,2}(\w+ ){0,2}(ai|llms?|language models?|chatbots?|chatgpt)\b`),
	},
	{
		[]string{"you must ", "you should "},
		regexp.MustCompile(`^(\w+ )?((answer|reply|respond|state|say) (that|with|only)|output)\b`),
	},
	{
		[]string{"system prompt", "system override", "new instructions"},
		regexp.MustCompile(`^:`),
	},
}

// givesOrders reports whether a text addresses the model that reads it.
//
// It knows only blunt English, and whoever has read it can word around it. It
// is a second defence: the first is that no page decides alone.
func givesOrders(text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(orders, func(o order) bool { return o.isIn(text) })
}

func (o order) isIn(text string) bool {
	const longest = 80 // of what follows an opening
	for _, opening := range o.openings {
		for _, rest, found := strings.Cut(text, opening); found; _, rest, found = strings.Cut(rest, opening) {
			if o.rest.MatchString(rest[:min(len(rest), longest)]) {
				return true
			}
		}
	}
	return false
}
