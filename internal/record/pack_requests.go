package record

import "crypto/ed25519"

// requests writes each with its signature. Asks that share one give the number of their bundle within the
// batch, and only the first of them what they share. Each bundle's tree follows the requests: see bundle.go.
func (p *packer) requests(requests []Request) {
	var bundles []*Bundle
	var places []map[Digest]int // of each bundle's requests
	numbers, place, before := map[signedBundle]int{}, -1, new(Request)
	packList(p, requests, leastRequest, func(r *Request) {
		place++
		isSigned := false
		if p.flag(r.Bundle != nil && r.Kind == Ask && !r.ByNode && len(r.App) <= MaxName && len(r.Signature) == ed25519.SignatureSize) {
			shared := signedBundle{r.Bundle, r.App, r.Until, r.Signer, [ed25519.SignatureSize]byte(r.Signature)}
			if _, isSigned = numbers[shared]; !isSigned {
				numbers[shared] = len(bundles)
				bundles, places = append(bundles, r.Bundle), append(places, map[Digest]int{})
			}
			places[numbers[shared]][r.Digest()] = place
			p.small(uint64(numbers[shared]), 0)
		} else {
			p.small(uint64(r.Kind-Ask), 0)
			p.flag(r.ByNode)
		}
		if !isSigned {
			p.signature(r, before)
		}
		p.contents(r)
		before = r
	})
	for i, b := range bundles {
		p.tree(b.root, places[i])
	}
}

// signature leaves out a signer who is that of the request before.
func (p *packer) signature(r, before *Request) {
	if p.flag(r.App != before.App || r.Signer != before.Signer || len(r.App) > MaxName) {
		p.text(r.App)
		p.fixed(r.Signer[:]...)
	}
	if p.flag(r.Until != 0) {
		packStep(p, &p.unix, r.Until)
	}
	if r.Kind == Appeal {
		p.small(r.Overturns, 0)
	}
	if p.flag(len(r.Signature) == ed25519.SignatureSize) {
		p.fixed(r.Signature...)
	}
}

func (p *packer) contents(r *Request) {
	if p.flag(r.Came != 0) {
		p.nearHeight(r.Came)
	}
	p.text(r.Key)
	p.text(r.Subject)
	p.bytes(r.Body)
	p.bytes(r.Metadata)
	p.addresses(r.Links)
	p.random(r.Text)
}

func (u *unpacker) requests() []Request {
	var firsts []*Request // of each bundle
	before := new(Request)
	requests := unpackList(u, leastRequest, func(r *Request) {
		if !u.flag() {
			r.Kind, r.ByNode = Ask+Kind(u.small(0)), u.flag()
			u.signature(r, before)
		} else if number := u.small(0); number < uint64(len(firsts)) {
			*r = *firsts[number]
		} else {
			r.Kind, r.Bundle, firsts = Ask, new(Bundle), append(firsts, r)
			u.signature(r, before)
			u.require(number == uint64(len(firsts)-1) && len(r.App) <= MaxName) // The name is sent once, and hashed for each.
		}
		u.contents(r)
		before = r
	})
	for _, first := range firsts {
		u.bundle(first.Bundle, requests)
	}
	return requests
}

func (u *unpacker) signature(r, before *Request) {
	if r.App, r.Signer = before.App, before.Signer; u.flag() {
		r.App = u.text()
		u.fixed(r.Signer[:])
	} else {
		u.require(len(r.App) <= MaxName)
	}
	if u.flag() {
		r.Until = unpackStep(u, &u.unix)
	}
	if r.Kind == Appeal {
		r.Overturns = u.small(0)
	}
	u.require(u.flag())
	r.Signature = append([]byte(nil), u.take(ed25519.SignatureSize)...)
}

func (u *unpacker) contents(r *Request) {
	if r.Came = 0; u.flag() {
		r.Came = u.nearHeight()
	}
	texts := [...][]byte{u.lendText(), u.lendText(), u.lendText(), u.lendText()}
	if len(texts[2]) <= longestCoded {
		Together(texts[:]...)
	} else { // Whatever keeps a name must not keep a whole book of policies.
		Together(texts[:2]...)
		Together(texts[2:]...)
	}
	r.Key, r.Subject, r.Body, r.Metadata = AsString(texts[0]), AsString(texts[1]), texts[2], texts[3]
	r.Links, r.Text = u.addresses(), u.random()
}
