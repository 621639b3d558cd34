package contract

import (
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"golang.org/x/text/unicode/norm"
)

// spellings are the texts that a mapping states or is given, by their composed form. Unicode can write "á" as one
// character or as two, and an expression compares characters. So a cell takes the spelling that it will be compared with.
type spellings map[string]string

// spellingsIn looks only at what the mapping reads, since questions that agree on that share a hearing.
func (m *mapping) spellingsIn(s *scope) spellings {
	found := spellings{}
	note := func(v ref.Val) {
		if text, isText := v.(types.String); isText {
			found[norm.NFC.String(string(text))] = string(text)
		}
	}
	noteFields := func(o *object, used fieldSet) {
		for i := range o.values {
			if used&(1<<i) != 0 {
				eachLeaf(o.get(i), note)
			}
		}
	}
	u := usesOf(m.programs()...)
	s.unpack(u)
	noteFields(&s.args, u.args) // The last wins, so an asker cannot respell what the terms name.
	noteFields(&s.params, u.params)
	for _, p := range m.programs() {
		if p == nil {
			continue
		}
		for _, text := range p.texts {
			note(types.String(text))
		}
	}
	return found
}

func (s spellings) of(cell string) string {
	if spelling, isStated := s[norm.NFC.String(cell)]; isStated {
		return spelling
	}
	return cell
}
