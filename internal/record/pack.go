package record

import (
	"encoding/binary"
	"math"
)

// Votes are most of the log, and every node decodes all of them, so a batch has
// an encoding of its own:
//
//	version, sender, height, a byte of flags, and each list that the flags say is not empty
//
// Numbers are varints. Lists and texts start with their length. A hearing, a time
// or a share's height is given as a step from the one before, so records in order
// pack best. Commitments and reveals are listed bare, and then come those that say more.
// What a validator has spent has no flag: it is there if any bytes are left. So, after that, are seals.
const (
	hasRequests = 1 << iota
	hasHealth
	hasCommits
	hasReveals
	hasExcuses
	hasShares
	hasNonces
	isHello
)

type packer struct{ data []byte }

func (p *packer) number(n uint64) { p.data = binary.AppendUvarint(p.data, n) }
func (p *packer) fixed(b ...byte) { p.data = append(p.data, b...) }
func (p *packer) bytes(b []byte)  { p.number(uint64(len(b))); p.fixed(b...) }
func (p *packer) text(s string)   { p.number(uint64(len(s))); p.data = append(p.data, s...) }

func (p *packer) tokens(t Tokens) { p.number(t.Input); p.number(t.Output) }

func packStep[N ~uint64 | ~int64](p *packer, last *N, n N) {
	p.data, *last = binary.AppendVarint(p.data, int64(n-*last)), n
}

// packList returns flag, unless the list is empty and so left out.
func packList[T any](p *packer, flag byte, list []T, pack func(*T)) byte {
	if len(list) == 0 {
		return 0
	}
	p.number(uint64(len(list)))
	for i := range list {
		pack(&list[i])
	}
	return flag
}

// pack appends the batch to data.
func (b *Batch) pack(data []byte) []byte {
	p := &packer{data}
	p.fixed(Version)
	p.number(uint64(b.From))
	p.number(b.Height)
	at := len(p.data)
	p.fixed(0)

	var commit, reveal, excuse HearingID
	share := b.Height
	flags := p.requests(b.Requests)
	flags |= packList(p, hasHealth, b.Health, func(r *Health) {
		p.fixed(byte(r.Trouble))
		p.number(uint64(min(max(r.Backlog.Milliseconds(), 0), math.MaxInt32)))
		p.number(uint64(r.Slots))
		p.number(uint64(r.Pace))
	})
	flags |= packList(p, hasCommits, b.Commits, func(r *Commit) {
		packStep(p, &commit, r.Hearing)
		var start [leastHidden]byte
		copy(start[:], r.Hidden)
		p.fixed(start[:]...)
	})
	packRemarks(p, b.Commits, func(r Commit) bool { return len(r.Hidden) != leastHidden || len(r.Articles) > 0 || r.Hint != nil }, func(r *Commit) {
		p.number(uint64(len(r.Hidden)))
		p.fixed(r.Hidden[min(len(r.Hidden), leastHidden):]...)
		p.bytes(r.Articles)
		p.flag(r.Hint != nil)
		if r.Hint != nil {
			p.flag(r.Hint.Pays)
			p.bytes(r.Hint.Text)
		}
	})
	flags |= packList(p, hasReveals, b.Reveals, func(r *Reveal) {
		packStep(p, &reveal, r.Hearing)
		p.fixed(r.Salt[:]...)
		p.fixed(roughly(r.Tokens.Input), roughly(r.Tokens.Output))
		p.number(uint64(r.Read))
	})
	var readAt int64
	packRemarks(p, b.Reveals, func(r Reveal) bool { return r.Explanation != nil }, func(r *Reveal) { p.explanation(r.Explanation, &readAt) })
	flags |= packList(p, hasExcuses, b.Excuses, func(r *Excuse) {
		packStep(p, &excuse, r.Hearing)
		p.fixed(byte(r.Trouble))
		p.gaps(r.Gaps)
		p.texts(r.Articles)
	})
	packShare := func(r *Share) {
		packStep(p, &share, r.Height)
		p.bytes(r.Signature)
	}
	flags |= packList(p, hasShares, b.Shares, packShare)
	flags |= p.nonces(&b.Records)
	packList(p, 0, b.Spent, func(r *Spent) {
		p.text(r.App)
		p.number(uint64(r.Since))
		p.tokens(r.Tokens)
	})
	if len(b.Spent) == 0 && len(b.Seals) > 0 {
		p.number(0)
	}
	packList(p, 0, b.Seals, packShare)
	if b.Hello {
		flags |= isHello
	}
	p.data[at] = flags
	return p.data
}

// nonces returns their flag, which challenges and looks share: it stands for all three lists.
func (p *packer) nonces(r *Records) byte {
	if len(r.Nonces)+len(r.Challenges)+len(r.Looks) == 0 {
		return 0
	}
	packEvenEmpty(p, r.Nonces, func(r *Nonce) { p.fixed(r[:]...) })
	packEvenEmpty(p, r.Challenges, func(r *Digest) { p.fixed(r[:]...) })
	packEvenEmpty(p, r.Looks, func(r *QuestionID) { p.fixed(r[:]...) })
	return hasNonces
}

func packEvenEmpty[T any](p *packer, list []T, pack func(*T)) {
	if len(list) == 0 {
		p.number(0)
	}
	packList(p, 0, list, pack)
}

func (p *packer) texts(texts []string) {
	p.number(uint64(len(texts)))
	for _, text := range texts {
		p.text(text)
	}
}

func (p *packer) flag(set bool) {
	if set {
		p.fixed(1)
	} else {
		p.fixed(0)
	}
}

// packRemarks follows a list that is not empty. It gives the way to each record that says more, and what that is, and then 0.
func packRemarks[T any](p *packer, list []T, saysMore func(T) bool, pack func(*T)) {
	last := -1
	for i := range list {
		if saysMore(list[i]) {
			p.number(uint64(i - last))
			pack(&list[i])
			last = i
		}
	}
	if len(list) > 0 {
		p.number(0)
	}
}

func (p *packer) explanation(e *Explanation, readAt *int64) {
	p.bytes(e.Wording)
	p.number(uint64(len(e.Evidence)))
	for _, evidence := range e.Evidence {
		p.fixed(evidence.Source)
		p.text(evidence.Address)
		packStep(p, readAt, evidence.ReadAt)
		p.text(evidence.Passage)
		p.flag(evidence.Cut)
	}
	p.gaps(e.Gaps)
}
