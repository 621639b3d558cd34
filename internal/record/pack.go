package record

import (
	"encoding/binary"
	"math"
	"slices"
)

// Votes are most of the log, and every node decodes all of them, so a batch has
// an encoding of its own:
//
//	version, sender, height, a byte of flags, and each list that the flags say is not empty
//
// Numbers are varints. Lists and texts start with their length. A hearing, a time
// or a share's height is given as a step from the one before, so records in order
// pack best. Reveals are listed bare, and then come those that say more.
// What a validator has spent has no flag: it is there if any bytes are left.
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
		p.bytes(r.Hidden)
		p.bytes(r.Articles)
	})
	flags |= packList(p, hasReveals, b.Reveals, func(r *Reveal) {
		packStep(p, &reveal, r.Hearing)
		p.fixed(r.Salt[:]...)
		p.tokens(r.Tokens)
		p.number(uint64(r.Read))
	})
	if len(b.Reveals) > 0 {
		p.remarks(b.Reveals)
	}
	flags |= packList(p, hasExcuses, b.Excuses, func(r *Excuse) {
		packStep(p, &excuse, r.Hearing)
		p.fixed(byte(r.Trouble))
		p.gaps(r.Gaps)
		p.texts(r.Articles)
	})
	flags |= packList(p, hasShares, b.Shares, func(r *Share) {
		packStep(p, &share, r.Height)
		p.bytes(r.Signature)
	})
	flags |= packList(p, hasNonces, b.Nonces, func(r *Nonce) { p.fixed(r[:]...) })
	packList(p, 0, b.Spent, func(r *Spent) {
		p.text(r.App)
		p.number(uint64(r.Since))
		p.tokens(r.Tokens)
	})
	if b.Hello {
		flags |= isHello
	}
	p.data[at] = flags
	return p.data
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

// remarks gives the way to each reveal that has an explanation, and then 0.
func (p *packer) remarks(reveals []Reveal) {
	var readAt int64
	for {
		i := slices.IndexFunc(reveals, func(r Reveal) bool { return r.Explanation != nil })
		p.number(uint64(i + 1))
		if i < 0 {
			return
		}
		p.explanation(reveals[i].Explanation, &readAt)
		reveals = reveals[i+1:]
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
