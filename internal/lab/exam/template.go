package exam

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
)

// keys are those of a template, or of a part of one.
type keys = map[string]any

// A draft is a template in the making. It pays if all of its conditions hold.
type draft struct {
	keys       keys
	conditions []string
	cover      trial.Cover
}

// setUp returns a template like the example that is nearest to the question's kind, and the case to try it on.
func (q *Question) setUp(addresses []string) (*contract.Template, trial.Case, error) {
	d, err := q.draft()
	if err != nil {
		return nil, trial.Case{}, err
	}
	words, _ := json.Marshal(q.Subject) // Strings always encode, here and below.
	maps.Copy(d.keys, keys{
		"name": "exam", "params": keys{"pages": keys{"type": "list", "of": "url"}, "zone": "zone"}, "sources": "params.pages", "quorum": q.SitesNeeded,
		"articles": keys{"pattern": `["/no/links/*"]`, "words": string(words), "from": "add_days(today, -365)"},
		"award":    strings.Join(d.conditions, " && ") + " ? 100 : 0",
	})
	if len(q.Pages) == 1 {
		d.keys["quorum"] = "authority"
	}
	source, _ := json.MarshalIndent(d.keys, "", " ")
	template, err := contract.Parse(source)
	params, _ := json.Marshal(keys{"pages": addresses, "zone": cmp.Or(q.Zone, "UTC")})
	return template, trial.Case{Name: q.ID, Params: params, Asked: q.Asked, Cover: d.cover}, err
}

func (q *Question) draft() (draft, error) {
	switch q.Kind {
	case "event":
		return q.event()
	case "cover":
		return q.cover()
	case "figure":
		return q.figure()
	case "choice":
		return q.choice(), nil
	case "standard":
		return q.standard(), nil
	}
	return draft{}, errors.New("kind must be event, cover, figure, choice or standard")
}

// event is like event_market. It is about the year up to its last day, and about something that cannot have happened before that.
func (q *Question) event() (draft, error) {
	last, err := q.dayStart("by", q.By)
	if err != nil {
		return draft{}, err
	}
	first := last.AddDate(-1, 0, 1).Format(time.DateOnly)
	opens, closes := fmt.Sprintf(`at(%q, "00:00", params.zone)`, first), fmt.Sprintf(`at(%q, "23:59:59", params.zone)`, q.By)
	return draft{keys: keys{
		"period": keys{"of": "when", "from": strconv.Quote(first), "until": strconv.Quote(q.By), "zone": "params.zone", "never_before": "true"},
		"prompt": q.Question + " If so, when?\nA page that says only that it is planned, expected or has not happened yet reports nothing.",
		"answer": keys{
			"happened": keys{"type": "bool", "about": "True if it has happened, and false only if it no longer can."},
			"when":     keys{"type": "time", "tense": "past", "only_if": "happened", "about": "When it happened."},
		},
		"equivalence": keys{"happened": "exact", "when": keys{"within": "24h"}},
		"deadline":    keys{"at": closes + " + days(2)", "answer": keys{"happened": false}},
		"pays":        "once",
	}, conditions: []string{"answer.happened", "answer.when >= " + opens, "answer.when <= " + closes}}, nil
}

// cover is like port_reports.
func (q *Question) cover() (draft, error) {
	first, badFirst := q.dayStart("cover.from", q.Cover.From)
	last, badLast := q.dayStart("cover.until", q.Cover.Until)
	if err := errors.Join(badFirst, badLast); err != nil {
		return draft{}, err
	}
	prompt := q.Question + " If so, when did it begin?"
	// JSON sorts these by name, and a field must follow the one that it depends on.
	answer := keys{"happened": "bool", "start": keys{"type": "time", "only_if": "happened", "about": "When it began."}}
	rules := keys{"happened": "exact", "start": keys{"within": "36h"}}
	d := draft{
		keys:       keys{"prompt": prompt, "answer": answer, "equivalence": rules, "incident": keys{"began": "start", "within": "7d"}},
		conditions: []string{"answer.happened"}, cover: trial.Cover{From: first, Until: last.AddDate(0, 0, 1)},
	}
	if q.Answer.Figure == "" {
		return d, nil
	}
	field, rule, conditions, err := q.number()
	field["only_if"], field["about"] = "happened", strings.ToUpper(q.Answer.Figure[:1])+q.Answer.Figure[1:]+"."
	answer[figureField], rules[figureField] = field, rule
	d.keys["prompt"], d.keys["combine"] = prompt+" Also give "+q.Answer.Figure+".", keys{figureField: "largest"}
	d.conditions = append(d.conditions, conditions...)
	return d, err
}

const figureField = "value"

// figure is a market on a number. Sites that differ on one side of its threshold do not conflict.
func (q *Question) figure() (draft, error) {
	field, rule, conditions, err := q.number()
	return draft{keys: keys{
		"prompt": q.Question, "answer": keys{figureField: field}, "equivalence": keys{figureField: rule}, "combine": keys{figureField: "interval"}, "pays": "once",
	}, conditions: conditions}, err
}

var signs = map[string]string{"at_least": ">=", "over": ">", "at_most": "<=", "under": "<"}

// number returns the field for a figure, the rule by which two of them agree, and the conditions on which one pays.
func (q *Question) number() (field keys, rule any, conditions []string, err error) {
	field, rule = keys{"type": "number", "min": 0}, keys{"within": "2%"}
	if q.Answer.Whole {
		field["type"], rule = "int", "exact"
	}
	if q.Answer.Unit != "" {
		field["unit"] = q.Answer.Unit
	}
	for _, name := range slices.Sorted(maps.Keys(q.Threshold)) {
		format := "answer.%s %s %f"
		if q.Answer.Whole {
			format = "answer.%s %s %.0f"
		}
		conditions = append(conditions, fmt.Sprintf(format, figureField, signs[name], q.Threshold[name]))
		if signs[name] == "" {
			conditions = nil
			break
		}
	}
	if conditions == nil {
		err = errors.New("a figure needs a threshold of at_least, over, at_most or under")
	}
	return field, rule, conditions, err
}

// choice is like match_market.
func (q *Question) choice() draft {
	return draft{keys: keys{
		"prompt": q.Question, "answer": keys{"which": keys{"type": "choice", "of": q.Answer.Of}}, "equivalence": keys{"which": "exact"}, "pays": "once",
	}, conditions: []string{fmt.Sprintf("answer.which == %q", q.PaysOn)}}
}

// standard is like bounty, but the page is the work itself.
func (q *Question) standard() draft {
	return draft{keys: keys{
		"prompt": q.Question + " It must meet every one of these criteria:\n- " + strings.Join(q.Criteria, "\n- "),
		"answer": keys{"meets": keys{"type": "bool", "about": "True only if the page shows that each criterion is met."}},
		"reads":  "work", "equivalence": keys{"meets": "exact"}, "pays": "once",
	}, conditions: []string{"answer.meets"}}
}

func (q *Question) dayStart(key, day string) (time.Time, error) {
	zone, err := time.LoadLocation(q.Zone)
	if err != nil {
		return time.Time{}, err
	}
	start, err := time.ParseInLocation(time.DateOnly, day, zone)
	if err != nil {
		return start, fmt.Errorf("%s must be a day, such as 2027-01-31", key)
	}
	return start, nil
}
