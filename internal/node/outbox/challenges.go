package outbox

import "github.com/tallyhall/tallyhall/internal/record"

// challengesInADigest bounds what each of their readers must be sent.
const challengesInADigest = 32

// Challenges are some readers' that go on the log as one digest.
type Challenges struct {
	Back   <-chan struct{} // is like [Outbox.Fence]'s
	Joined []byte          // may be read once they are back
}

// Challenge adds a reader's challenge to the next batch, and any records that are to land with it.
func (o *Outbox) Challenge(challenge record.Challenge, beside record.Records) (*Challenges, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := len(o.challenges)
	if n*challengesInADigest >= maxWaiting {
		return nil, ErrFull
	}
	if o.waiting.Len() < maxWaiting/2 {
		o.add(beside)
	}
	if n == 0 || len(o.challenges[n-1].Joined) == challengesInADigest*len(challenge) {
		o.challenges = append(o.challenges, &Challenges{Back: o.fence()})
	}
	last := o.challenges[len(o.challenges)-1]
	last.Joined = append(last.Joined, challenge[:]...)
	return last, nil
}

// takeChallenges must be for the batch that has the next fence's nonce.
func (o *Outbox) takeChallenges(batch *record.Batch) {
	for _, c := range o.challenges {
		batch.Challenges = append(batch.Challenges, record.ChallengesDigest(c.Joined))
	}
	o.challenges = nil
}
