package record

import (
	"encoding/binary"
	"slices"
)

// Votes are most of the log, and every node decodes all of them, so a batch has
// an encoding of its own:
//
//	version, sender, height, a byte of flags, and each list that the flags say is not empty
//
// Numbers are varints. Lists and texts start with their length. A ballot, a time
// or a share's height is given as a step from the one before, so records in order
// pack best. Reveals are listed as if all agreed, and then come the exceptions.
const (
	hasRequests = 1 << iota
	hasProposals
	hasCommits
	hasReveals
	hasUnables
	hasShares
	hasNonces
	isHello
)

type packer struct{ data []byte }

func (p *packer) number(n uint64) { p.data = binary.AppendUvarint(p.data, n) }
func (p *packer) fixed(b ...byte) { p.data = append(p.data, b...) }
func (p *packer) bytes(b []byte)  { p.number(uint64(len(b))); p.fixed(b...) }
func (p *packer) text(s string)   { p.number(uint64(len(s))); p.data = append(p.data, s...) }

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

	var proposal, commit, reveal, unable BallotID
	var readAt int64
	share := b.Height
	flags := packList(p, hasRequests, b.Requests, func(r *Request) {
		p.fixed(byte(r.Kind))
		p.text(r.App)
		p.text(r.Key)
		p.text(r.Subject)
		p.bytes(r.Body)
		p.bytes(r.Metadata)
		p.number(uint64(len(r.Links)))
		for _, link := range r.Links {
			p.text(link)
		}
		p.bytes(r.Text)
		p.fixed(r.Signer[:]...)
		p.bytes(r.Signature)
	})
	flags |= packList(p, hasProposals, b.Proposals, func(r *Proposal) {
		packStep(p, &proposal, r.Ballot)
		p.bytes(r.Answer)
		p.number(uint64(len(r.Evidence)))
		for _, e := range r.Evidence {
			p.fixed(e.Source)
			packStep(p, &readAt, e.ReadAt)
			p.text(e.Passage)
		}
	})
	flags |= packList(p, hasCommits, b.Commits, func(r *Commit) {
		packStep(p, &commit, r.Ballot)
		p.fixed(r.Commitment[:]...)
	})
	flags |= packList(p, hasReveals, b.Reveals, func(r *Reveal) {
		packStep(p, &reveal, r.Ballot)
		p.fixed(r.Salt[:]...)
	})
	if len(b.Reveals) > 0 {
		p.exceptions(b.Reveals)
	}
	flags |= packList(p, hasUnables, b.Unables, func(r *Unable) {
		packStep(p, &unable, r.Ballot)
		p.fixed(byte(r.Trouble))
	})
	flags |= packList(p, hasShares, b.Shares, func(r *Share) {
		packStep(p, &share, r.Height)
		p.bytes(r.Signature)
	})
	flags |= packList(p, hasNonces, b.Nonces, func(r *Nonce) { p.fixed(r[:]...) })
	if b.Hello {
		flags |= isHello
	}
	p.data[at] = flags
	return p.data
}

// exceptions gives the way to each reveal that is not plain agreement, and then 0.
func (p *packer) exceptions(reveals []Reveal) {
	for {
		i := slices.IndexFunc(reveals, func(r Reveal) bool { return r.Vote != Agree || r.Dissent != nil })
		if p.number(uint64(i + 1)); i < 0 {
			return
		}
		if r := reveals[i]; r.Dissent == nil {
			p.fixed(byte(r.Vote), 0)
		} else {
			p.fixed(byte(r.Vote), 1)
			p.text(r.Dissent.Field)
			p.bytes(r.Dissent.Answer)
		}
		reveals = reveals[i+1:]
	}
}
