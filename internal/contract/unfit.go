package contract

import (
	"encoding/json"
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
	case oneLength.MatchString(text):
		_, converts := timeMeasured(s.unit)
		return converts
	}
	return oneNumber.MatchString(text)
}
