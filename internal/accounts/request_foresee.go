package accounts

import (
	"crypto/ed25519"

	"github.com/tallyhall/tallyhall/internal/record"
)

// WouldFile returns the appeal that a request would file in the next block, or nil. That is so only if the key has signed it.
func (b *Books) WouldFile(r *record.Request, questions Questions) (*Appeal, ed25519.PublicKey) {
	if r.Kind != record.Appeal || r.Check() != nil {
		return nil, nil
	}
	shown := &shownAppeal{Questions: questions}
	v := b.newProbe(r, shown)
	if file, _ := b.probe(v); file == nil || b.Vet(r, questions) != nil { // Vet also knows of refusals that are remembered.
		return nil, nil
	}
	return shown.appeal, v.key.Public
}

// A shownAppeal notes the appeal that the books have found a request to make.
type shownAppeal struct {
	Questions
	appeal *Appeal
}

func (s *shownAppeal) ConsiderAppeal(a *Appeal) (Action, *Refusal) {
	s.appeal = a
	return s.Questions.ConsiderAppeal(a)
}
