package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
)

// maxAnswer bounds the work of reading one. No template takes an answer that is nearly so long.
const maxAnswer = 64 << 10

// parseReading returns a report with its passage, or else silence. Its errors
// are written for the model, which is shown one when it is asked again.
func parseReading(text string, call *judge.Call) (judge.Reply, error) {
	e, err := findEnvelope(text)
	word, quoted := asWord(string(e.Answer)), quotes(e.Quotes, e.Quote)
	if err != nil {
		word = asWord(text)
	}
	found, passedOver := passage(call.Page.Text, quoted), ""
	if found == "" && len(quoted) > 0 {
		found, passedOver = passageDownColumn(call.Page.Text, quoted)
	}
	switch {
	case word == disputed, word == "sources_conflict", meansDoubt(word), meansDoubt(e.Inconclusive): // It can only stop an answer, so it needs no passage.
		return judge.Reply{Answer: contract.NothingReported, Disputed: true, Passage: found}, nil
	case word == notThePage && call.Repair == "":
		return malformed(errNotice)
	case word == notThePage:
		return judge.Reply{Answer: contract.NothingReported, StandIn: true, Passage: found}, nil
	case err != nil && meansSilence(text) && !slices.Contains(serversWords, word):
		return silence, nil
	case err != nil:
		return malformed(err)
	case e.Error != nil:
		return malformed(errors.New("it has an error in place of an answer"))
	case len(e.Answer) > maxAnswer:
		return malformed(errors.New("its answer is too long"))
	}
	return readFields(e, call, found, passedOver)
}

// readFields reads an answer that is not one of the prompt's words for doubt or for an error page.
// It is given the page's words for the reply's quote, and any cells of other columns that those pass over.
func readFields(e envelope, call *judge.Call, found, passedOver string) (judge.Reply, error) {
	form, quoted := formOf(call.Template), quotes(e.Quotes, e.Quote)
	stated, isMisnamed := form.sortFields(e.Answer)
	call.Template.DropLabels(stated)
	if call.Template.ReadsWork && found == "" {
		found = passageOnWork(call, quoted, form.halfAffirms(stated))
	}
	dates := call.Template.ReadDates(call.Zone, call.Page.Text, latest(call), stated)
	if dates.TooLate && !call.Page.Rest { // The model has slipped, or the page tells of a plan or hides a change. It is no report, and no silence.
		return judge.Reply{Answer: contract.NothingReported, Disputed: true, Passage: found}, nil
	}
	if call.Template.CannotHold(stated) {
		return judge.Reply{Answer: contract.NothingReported, Disputed: true, Passage: found}, nil
	}
	if len(stated) > 0 && passedOver != "" && !strings.Contains(call.Repair, mayBelong) {
		return malformed(fmt.Errorf("the quote passes over %q on the page. %s", excerpt(passedOver), mayBelong))
	}
	if err := checkValues(call, found, stated); err != nil {
		return malformed(err)
	}
	fields, _ := json.Marshal(stated) // They were decoded from JSON.
	answer, err := call.Template.ParseAnswer(fields)
	if dates.Vague != nil && found != "" && !isOfLinks(found, call.Page) && form.halfAffirms(stated) {
		whole := maps.Clone(stated)
		maps.Copy(whole, dates.Vague)
		fields, _ := json.Marshal(whole)
		if answer, err := call.Template.ParseAnswer(fields); err == nil && call.Template.CheckScale(call.Page.Text, found, stated) == nil {
			reply := partly(stated, found)
			reply.Vague = answer
			return reply, nil
		}
	}
	switch {
	case meansSilence(e.Inconclusive) || err != nil && stated != nil && !isMisnamed && call.Template.Lacks(fields):
		// Half an answer is not repaired, since the model would then guess the other half, or say that the page is silent.
		needsQuote := len(quoted) > 0 || !meansSilence(e.Inconclusive) && form.halfAffirms(stated)
		if len(stated) > 0 && needsQuote && found == "" {
			return malformed(notOnPage(quoted)) // It may be half of a correction.
		}
		return partly(stated, found), nil
	case string(e.Answer) == "null" || stated == nil && meansSilence(decode(e.Answer)):
		if found == "" && slices.ContainsFunc(quoted, speaksOfItself.MatchString) {
			return malformed(notOnPage(quoted)) // A schema leaves a model no other place for a refusal.
		}
		return silence, nil
	}
	if err != nil || stated == nil {
		return malformed(errors.Join(err, fmt.Errorf("the answer %s is not an object with the schema's fields", excerpt(string(e.Answer)))))
	}
	if (len(quoted) == 0 && !call.Template.ReadsWork || call.Page.Cut) && !form.affirms(answer) {
		return partly(stated, found), nil // It gave "no" for what it did not see.
	}
	if found == "" {
		return malformed(notOnPage(quoted))
	}
	if isOfLinks(found, call.Page) {
		return malformed(fmt.Errorf("the quote %q is only the title of a link to another page; go by what this page itself states", excerpt(found)))
	}
	if err := call.Template.CheckScale(call.Page.Text, found, stated); err != nil {
		return malformed(err)
	}
	return judge.Reply{Answer: answer, Passage: found}, nil
}

// latest returns when a text was last changed, as its page states that, or else the end of today. What stands beside an article may be newer than it.
func latest(call *judge.Call) time.Time {
	tonight := call.Today.Add(24*time.Hour - time.Second)
	if changed := call.Page.Changed; !changed.IsZero() && changed.Before(tonight) && !call.Page.Rest {
		return changed
	}
	return tonight
}

var (
	silence   = judge.Reply{Answer: contract.NothingReported}
	errNotice = errors.New(`the page did load: say "` + notThePage + `" only if it holds nothing but such a notice`)
)

const mayBelong = "If those words belong to the same sentence or row, answer with them. If they are of another column, give the same reply"

// checkValues refuses a value that is spelled wrongly, or that its passage seems not to bear out.
// The second is only a suspicion, so a model that has been asked again is believed.
func checkValues(call *judge.Call, passage string, stated map[string]json.RawMessage) error {
	if err := call.Template.CheckSpelling(stated); err != nil || call.Repair != "" {
		return err
	}
	return call.Template.CheckFigures(passage, stated)
}

// notOnPage names the quote that was refused, since a model that is not shown it gives the same again.
func notOnPage(quoted []string) error {
	if len(quoted) == 0 {
		return errors.New("it has no quote")
	}
	return fmt.Errorf("the quote %q is not on the page, word for word; copy it exactly, with \"…\" wherever you leave words out", excerpt(quoted[0]))
}

// excerpt returns enough of a reply's text for its model to know it by.
func excerpt(text string) string {
	const longest = 200 // bytes
	if len(text) > longest {
		return strings.ToValidUTF8(text[:longest], "") + "…"
	}
	return text
}

// partly returns no answer, but keeps what the page does state, since that may correct an earlier report.
func partly(stated map[string]json.RawMessage, passage string) judge.Reply {
	const longest = 4 << 10
	reply := silence
	if fields, _ := json.Marshal(stated); len(stated) > 0 {
		reply.Partial, reply.Passage = string(fields[:min(len(fields), longest)]), passage // What is cut short agrees with no report.
	}
	return reply
}

func malformed(fault error) (judge.Reply, error) {
	return judge.Reply{}, fmt.Errorf("%w: %s", judge.ErrMalformed, strings.ReplaceAll(fault.Error(), "\n", "; "))
}

// sortFields returns the template's fields that an answer states, or nil if it names none. A field that is left
// out counts as null, unless the answer is misnamed: it has no null, but has a member that may be a field by another name.
func (f *form) sortFields(answer json.RawMessage) (stated map[string]json.RawMessage, isMisnamed bool) {
	hasNull, hasStranger := false, false
	for name, value := range f.members(answer) {
		if f.answer.Properties[name] == nil {
			name = strings.ToLower(name)
		}
		field := f.answer.Properties[name]
		if field == nil {
			hasStranger = hasStranger || name != "quote" && name != "quotes" // The envelope may have been left off.
			continue
		}
		if stated == nil {
			stated = make(map[string]json.RawMessage)
		}
		if field.takesAsWords(value) || !saysNothing(value) {
			stated[name] = value
		} else {
			hasNull = true
		}
	}
	return stated, hasStranger && !hasNull
}

// members returns those of an answer. Where there is only one field, its value may be given bare.
func (f *form) members(answer []byte) map[string][]byte {
	given := maps.Collect(contract.JSONMembers(answer))
	if echoed := given["properties"]; echoed != nil && f.answer.Properties["properties"] == nil {
		given = maps.Collect(contract.JSONMembers(echoed)) // It filled in the schema itself.
	}
	if len(f.answer.Properties) > 1 || answer[0] == '{' {
		return given
	}
	for name, field := range f.answer.Properties {
		if !saysNothing(answer) || field.Enum != nil && field.takesAsWords(answer) {
			given[name] = answer
		}
	}
	return given
}

// takesAsWords reports whether a value is a field's text or one of its choices. There "unknown" may be the very answer.
func (s *shape) takesAsWords(raw []byte) bool {
	if raw[0] != '"' || string(raw) == `"`+notReported+`"` {
		return false
	}
	return s.MaxLength > 0 || slices.ContainsFunc(s.Enum, func(choice string) bool { return asWord(choice) == asWord(string(raw)) })
}

func saysNothing(raw []byte) bool {
	if slices.Contains([]string{`null`, `"null"`, `""`}, string(raw)) {
		return true
	}
	return (raw[0] == '"' || raw[0] == '{') && meansSilence(decode(raw))
}

func decode(raw []byte) any {
	value, _ := tryDecode(raw) // A number that is out of range is nil.
	return value
}

// silences are the ways in which models say that a page does not settle the question.
var silences = []string{
	notReported, "nothing_reported", "not_mentioned", "not_stated", "not_specified", "not_found", "not_available",
	"no_information", "unreported", "unknown", "n/a", "too_early",
}

// serversWords are those of them that a gateway may also send in a reply's place.
var serversWords = []string{"not_found", "not_available", "unknown"}

var speaksOfItself = regexp.MustCompile(`\bI\b|(?i:\bsorry\b)`)

var underscores = strings.NewReplacer(" ", "_", "-", "_")

func asWord(text string) string {
	return underscores.Replace(strings.ToLower(strings.Trim(text, "\". \n")))
}

// meansDoubt reports whether a model says that it cannot tell, which is not to say that the page is silent.
func meansDoubt(value any) bool {
	text, _ := value.(string)
	return slices.Contains([]string{"unclear", "inconclusive"}, asWord(text))
}

func meansSilence(value any) bool {
	switch v := value.(type) {
	case string:
		return slices.Contains(silences, asWord(v))
	case map[string]any:
		return v["inconclusive"] == true || meansSilence(v["inconclusive"]) || v[notReported] == true
	}
	return false
}

func parseJudgment(text string) (judge.Reply, error) {
	e, err := findEnvelope(text)
	if err != nil {
		e.Answer = []byte(text) // It may be the bare word.
	}
	switch strings.ToLower(strings.Trim(string(e.Answer), "\". \n")) {
	case "true", "yes":
		return judge.Reply{Yes: true}, nil
	case "false", "no":
		return judge.Reply{}, nil
	}
	return malformed(errors.New("the answer must be true or false"))
}
