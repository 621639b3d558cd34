package accounts

import "github.com/tallyhall/tallyhall/internal/record"

// ForgetIdle leaves only so many contracts in memory.
func (b *Books) ForgetIdle(most int) { b.forgetIdle(most) }

// KeepAsTaken notes a write as earlier rules would have, though today's may refuse it.
func (b *Books) KeepAsTaken(r *record.Request) {
	digest := r.Digest()
	b.host.Shelf.Put(requestSection.key(r.App, r.Key), digest[:])
}
