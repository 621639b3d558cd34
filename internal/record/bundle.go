package record

import (
	"crypto/ed25519"
	"math/bits"
)

// MaxBundle is how many asks one signature may cover.
const MaxBundle = 512

// A Bundle is some asks that one signature covers. What is signed is the root of a tree over their digests.
// So any of them can be carried without the others, and each is taken or refused as if it had been signed alone.
//
// Invariant: every digest in has is a leaf under root. It never changes once it is made.
type Bundle struct {
	root *branch
	has  map[Digest]bool
}

// A branch with no halves is a leaf, or a part of the tree that is known only by its digest.
type branch struct {
	digest      Digest
	left, right *branch
}

func fork(left, right *branch) *branch {
	return &branch{Hash("bundle", left.digest[:], right.digest[:]), left, right}
}

// NewBundle returns that of 1 to [MaxBundle] requests.
func NewBundle(requests []Digest) *Bundle {
	b := &Bundle{root: grow(requests), has: make(map[Digest]bool, len(requests))}
	for _, digest := range requests {
		b.has[digest] = true
	}
	return b
}

func grow(leaves []Digest) *branch {
	if len(leaves) == 1 {
		return &branch{digest: leaves[0]}
	}
	return fork(grow(leaves[:len(leaves)/2]), grow(leaves[len(leaves)/2:]))
}

// Sign returns the signature that each of the bundle's asks then has, with its expiry.
func (b *Bundle) Sign(network Network, until int64, key ed25519.PrivateKey) []byte {
	message := b.message(network, until)
	return ed25519.Sign(key, message[:])
}

func (b *Bundle) message(network Network, until int64) Digest {
	return Hash("bundle signature", network[:], b.root.digest[:], Number(uint64(until)))
}

// A tree is written from its root, with one of these numbers for each branch. A request's is its place among those of the batch.
const forkTag, digestTag, firstRequestTag = 0, 1, 2

// A signedBundle is what some asks share.
type signedBundle struct {
	*Bundle
	app       string
	until     int64
	signer    KeyID
	signature [ed25519.SignatureSize]byte
}

// tree writes a branch, with only a digest for each part that has none of some requests. It takes those that it names out of places.
func (p *packer) tree(b *branch, places map[Digest]int) (namesAny bool) {
	start := len(p.plain)
	if place, isThere := places[b.digest]; isThere {
		delete(places, b.digest)
		p.number(uint64(firstRequestTag + place))
		return true
	}
	if b.left != nil {
		p.number(forkTag)
		inLeft, inRight := p.tree(b.left, places), p.tree(b.right, places)
		if inLeft || inRight {
			return true
		}
	}
	p.plain = append(append(p.plain[:start], digestTag), b.digest[:]...)
	return false
}

// bundle fills an empty one.
func (u *unpacker) bundle(b *Bundle, requests []Request) {
	b.has = map[Digest]bool{}
	b.root = u.tree(b, requests, 0)
}

// Cut fills an empty bundle, which some of the requests have, from the tree that packed begins with. It returns what follows that.
func (b *Bundle) Cut(packed []byte, requests []Request) (rest []byte, ok bool) {
	u := unpacker{rest: packed}
	u.bundle(b, requests)
	return u.rest, !u.failed()
}

// tree reads a branch of a bundle that some of the requests have. Each is named at most once, which bounds the hashing.
func (u *unpacker) tree(b *Bundle, requests []Request, depth int) *branch {
	leaf := new(branch)
	switch tag := u.number(); {
	case !u.require(!u.failed() && depth < bits.Len(MaxBundle)):
	case tag == forkTag:
		return fork(u.tree(b, requests, depth+1), u.tree(b, requests, depth+1))
	case tag == digestTag:
		u.fixed(leaf.digest[:])
	case u.require(tag-firstRequestTag < uint64(len(requests))):
		r := &requests[tag-firstRequestTag]
		leaf.digest = r.Digest()
		b.has[leaf.digest] = u.require(r.Bundle == b && !b.has[leaf.digest])
	}
	return leaf
}

// PackBundle returns as much of a request's bundle as shows that it is in that, or nil. [Encode] leaves the bundle out.
func (r *Request) PackBundle() []byte {
	var p packer
	if r.Bundle != nil {
		p.tree(r.Bundle.root, map[Digest]int{r.Digest(): 0})
	}
	return p.plain
}

// UnpackBundle is the inverse of [Request.PackBundle]. It gives the request none if the bytes are not one.
func (r *Request) UnpackBundle(packed []byte) {
	r.Bundle = new(Bundle)
	if _, ok := r.Bundle.Cut(packed, []Request{*r}); !ok {
		r.Bundle = nil
	}
}
