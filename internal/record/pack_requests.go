package record

import "crypto/ed25519"

// These are added to the kind of a request that a node has signed, and of one whose [Request.Came] follows.
const byNode, withCame Kind = 0x40, 0x20

func (r *Request) packedKind() Kind {
	if r.ByNode {
		return r.Kind | byNode
	}
	return r.Kind
}

func (p *packer) requestHead(kind Kind, came uint64) {
	if came == 0 {
		p.fixed(byte(kind))
		return
	}
	p.fixed(byte(kind | withCame))
	p.number(came)
}

func (u *unpacker) requestHead() (kind Kind, came uint64) {
	if kind = Kind(u.byte()); kind&withCame != 0 {
		came = u.number()
		u.require(came != 0)
	}
	return kind &^ withCame, came
}

// requests returns their flag, unless there are none. bundle.go says how those that share a signature are written.
func (p *packer) requests(requests []Request) byte {
	var bundles []*Bundle
	var places []map[Digest]int // of each bundle's requests
	numbers, place := map[signedBundle]int{}, -1
	flag := packList(p, hasRequests, requests, func(r *Request) {
		place++
		if r.Bundle == nil || r.Kind != Ask || len(r.App) > MaxName || len(r.Signature) != ed25519.SignatureSize {
			p.requestHead(r.packedKind(), r.Came)
			p.text(r.App)
			p.contents(r)
			p.signature(r)
			return
		}
		shared, start := signedBundle{r.Bundle, r.App, r.Until, r.Signer, [ed25519.SignatureSize]byte(r.Signature)}, len(p.data)
		number, isKnown := numbers[shared]
		if !isKnown {
			number, numbers[shared] = len(bundles), len(bundles)
			bundles, places = append(bundles, r.Bundle), append(places, map[Digest]int{})
		}
		places[number][r.Digest()] = place
		p.requestHead(inBundle, r.Came)
		p.number(uint64(number))
		if !isKnown {
			p.text(r.App)
			p.signature(r)
		}
		p.contents(r)
		p.fixed(make([]byte, max(leastRequest-(len(p.data)-start), 0))...)
	})
	for i, b := range bundles {
		p.tree(b.root, places[i])
	}
	return flag
}

func (p *packer) contents(r *Request) {
	p.text(r.Key)
	p.text(r.Subject)
	p.bytes(r.Body)
	p.bytes(r.Metadata)
	p.texts(r.Links)
	p.bytes(r.Text)
}

func (p *packer) signature(r *Request) {
	p.number(uint64(r.Until))
	if r.Kind == Appeal {
		p.number(r.Overturns)
	}
	p.fixed(r.Signer[:]...)
	p.bytes(r.Signature)
}

func (u *unpacker) requests(present bool) []Request {
	var firsts []*Request // of each bundle
	requests := unpackList(u, present, leastRequest, func(r *Request) {
		start := len(u.rest)
		kind, came := u.requestHead()
		if kind != inBundle {
			r.Kind, r.ByNode, r.Came, r.App = kind&^byNode, kind&byNode != 0, came, u.text()
			u.contents(r)
			u.signature(r)
			return
		}
		if number := u.number(); number < uint64(len(firsts)) {
			*r = *firsts[number]
		} else if u.require(number == uint64(len(firsts))) {
			*r, firsts = Request{Kind: Ask, App: u.text(), Bundle: &Bundle{has: map[Digest]bool{}}}, append(firsts, r)
			u.require(len(r.App) <= MaxName) // It is sent once, and hashed for each.
			u.signature(r)
		}
		r.Came = came
		u.contents(r)
		u.take(uint64(max(leastRequest-(start-len(u.rest)), 0)))
	})
	for _, first := range firsts {
		first.Bundle.root = u.tree(first.Bundle, requests, 0)
	}
	return requests
}

func (u *unpacker) contents(r *Request) {
	r.Key, r.Subject, r.Body, r.Metadata, r.Links, r.Text = u.text(), u.text(), u.bytes(), u.bytes(), u.addresses(), u.bytes()
}

func (u *unpacker) signature(r *Request) {
	r.Until = int64(u.number())
	if r.Kind == Appeal {
		r.Overturns = u.number()
	}
	u.fixed(r.Signer[:])
	r.Signature = u.bytes()
	u.require(len(r.Signature) == ed25519.SignatureSize)
}
