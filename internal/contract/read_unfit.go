package contract

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"
)

// CannotHold reports whether a reply states a quantity or a truth that its field cannot hold, such as a range for a duration.
// Such a reply must not be repaired: the model would choose a value that fits, which would pass for the page's own.
// Whatever is not known to be one value in another spelling is taken to be such a statement.
func (t *Template) CannotHold(fields map[string]json.RawMessage) bool {
	return slices.ContainsFunc(t.answer.fields, func(f *shape) bool { return f.cannotHold(fields[f.name]) })
}

func (s *shape) cannotHold(raw json.RawMessage) bool {
	switch {
	case raw == nil, string(raw) == "null", string(raw) == `""`: // It states nothing.
	case s.kind == objectKind && raw[0] != '{':
		return true
	case s.kind == objectKind:
		for key, value := range members(raw) {
			if slices.ContainsFunc(s.fields, func(f *shape) bool { return strings.EqualFold(f.name, unquote(key)) && f.cannotHold(value) }) {
				return true
			}
		}
	case s.kind == listKind:
		var items []json.RawMessage
		if json.Unmarshal(raw, &items) != nil {
			return s.item.cannotHold(raw)
		}
		return slices.ContainsFunc(items, s.item.cannotHold)
	case s.kind == boolKind, s.kind == durationKind, s.temporal(), s.numeric():
		if v := forgiving.scalar(s, raw); v != nil {
			return s.admit(v) != nil
		}
		return !s.needsOnlyRespelling(strings.ToLower(bare(raw)))
	}
	return false
}

var (
	oneNumber = regexp.MustCompile(`^-?\d+([.,' ]\d{3})*([.,]\d+)?$`)
	oneSum    = regexp.MustCompile(`^[$€£¥][\d.,]+$`)
	oneLength = regexp.MustCompile(`^(\d+ ?(d|days?),? ?(and )?)?(\d+ ?(h|hrs?|hours?),? ?(and )?)?(\d+ ?(m|mins?|minutes?))?$`)
	oneMoment = regexp.MustCompile(`^\d\d?[-/.]\d\d?[-/.]\d{4}(,? \d\d?:\d\d)?$`)
)

func (s *shape) needsOnlyRespelling(text string) bool {
	switch f, isPlain := plainNumber([]byte(text)); {
	case s.kind == boolKind:
		return false
	case s.kind == durationKind:
		return oneNumber.MatchString(text) || oneLength.MatchString(text)
	case s.temporal():
		return oneMoment.MatchString(text)
	case isPlain:
		return isInFull(f, s.unit)
	case oneSum.MatchString(text): // CheckScale holds the next reply to its quote.
		return s.zeros() > 0 && fitsCurrency(text+" million", s.unit)
	case s.unit == "" && quantity.MatchString(text): // Its word may be a multiplier, or only say what was counted.
		return s.isFigureInWords(text)
	case oneLength.MatchString(text):
		_, converts := timeMeasured(s.unit)
		return converts
	}
	return oneNumber.MatchString(text) || s.takesBounds && s.isFigureInWords(text)
}

const (
	figureInText = `(?:\d+(?:[.,' ]\d{3})*(?:[.,]\d+)?|\b(?:zero|one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|[a-z]+teen|(?:twen|thir|for|fif|six|seven|eigh|nine)ty)\b)`
	wordsInText  = `[\pL\pM\p{Sc} .,%°/²³()'’-]*`
)

var (
	// figureInWords matches one figure, or a range, with only words around it.
	figureInWords = regexp.MustCompile(`^[<>≤≥~]?` + wordsInText + figureInText + `(?:(?: ?[-–] ?| to | and )\p{Sc}?` + figureInText + `)?\+?` + wordsInText + `$`)
	// unreadBound finds words that make a figure a bound or a guess, in a way that a repair would be likely to lose.
	unreadBound = regexp.MustCompile(`\b(plus|odd|upwards?|minimum|max|maximum|tops?|excess|beyond|not|or (so|two))\b`)
)

// isFigureInWords reports whether a text is a figure with the name of what it counts, such as "magnitude 6.9" or "over 300 school districts".
// That is not so if the figure has no one value in the field's unit, as with months for hours, or euros for dollars.
func (s *shape) isFigureInWords(text string) bool {
	if !figureInWords.MatchString(text) || unreadBound.MatchString(text) || !fitsCurrency(text, s.unit) {
		return false
	}
	_, converts := timeMeasured(s.unit)
	own, _ := splitUnit(s.unit)
	previous := ""
	for _, word := range wordOrStop.FindAllString(text, -1) {
		name := plainUnit(word)
		isTime := (secondsIn[name] > 0 && !converts || slices.Contains(otherTimes, name)) && !slices.Contains(beforePeriod, previous)
		if isOwn := s.unit == "" || name == own; !isOwn && (isTime || isMoney(word)) {
			return false
		}
		previous = word
	}
	return true
}

// DropLabels takes a field's own unit or name off its figure, as in "2,000 square metres" or "magnitude 6.9".
func (t *Template) DropLabels(fields map[string]json.RawMessage) {
	for _, f := range t.answer.fields {
		raw := fields[f.name]
		if !f.numeric() || raw == nil || raw[0] != '"' || forgiving.scalar(f, raw) != nil {
			continue
		}
		text := strings.ToLower(unquote(raw))
		for _, label := range []string{f.unit, strings.ReplaceAll(f.name, "_", " ")} {
			figure := appendText(nil, strings.TrimPrefix(strings.TrimSuffix(text, " "+label), label+" "))
			if forgiving.scalar(f, figure) != nil {
				fields[f.name] = figure
			}
		}
	}
}

// CheckSpelling refuses a value that is not written as its field takes it. It does not mind those that are left out.
func (t *Template) CheckSpelling(fields map[string]json.RawMessage) error {
	for _, f := range t.answer.fields {
		if fields[f.name] == nil {
			continue
		}
		_, bad := forgiving.value(f, fields[f.name])
		if bad == nil || bad.Problem == isMissing {
			continue
		}
		if bad.Field = "answer." + f.name + bad.Field; f.takesBounds && f.numeric() {
			bad.Fix += `, in digits and with no other words than a multiplier or a bound. Keep any bound, in English, as in "more than 10"`
		}
		return bad
	}
	return nil
}

// Lacks reports whether an answer is refused for a field that it leaves out.
func (t *Template) Lacks(doc []byte) bool {
	_, err := t.ParseAnswer(doc)
	bad, _ := errors.AsType[*Error](err)
	return bad != nil && bad.Problem == isMissing
}
