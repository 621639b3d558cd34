package order

import (
	"bytes"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A recovery voids votes by their dates, so one that a wrong clock dated ahead still passes among peers. A validator that was
// left out may hold it, and show it to its signer. The sign state remembers such votes, or it would take them for a twin's.

// releasedBy returns the votes above a recovery that it does not void.
func (m signState) releasedBy(r Recovery) (released [][]byte) {
	for _, v := range decodeVotes(slices.Concat(m.Released, m.Votes)) {
		if v.Height > r.Height && !(recoveries{r}).void(v.Height, v.Timestamp) {
			released = append(released, encode(v))
		}
	}
	return released
}

// releasedBeyond returns them all until the key has signed again as far as each.
func releasedBeyond(released [][]byte, at slot) [][]byte {
	if slices.ContainsFunc(decodeVotes(released), func(v *cmtproto.Vote) bool { return slot{v.Height, v.Round, v.Type}.compare(at) > 0 }) {
		return released
	}
	return nil
}

// isUnaccounted reports whether a vote of the key is beyond the last slot used, and was not released. The sign state keeps only
// its newest votes. An earlier one is known by its date, which no right clock has come to yet.
func (s *signer) isUnaccounted(v *types.Vote) bool {
	at := slot{v.Height, v.Round, v.Type}
	return at.compare(s.signState.Last) > 0 && !slices.ContainsFunc(decodeVotes(s.signState.Released), func(own *cmtproto.Vote) bool {
		isEarlier := at.compare(slot{own.Height, own.Round, own.Type}) < 0 && !v.Timestamp.After(own.Timestamp)
		return bytes.Equal(v.Signature, own.Signature) || isEarlier && v.Timestamp.Sub(s.cfg.Clock()) > maxSkew
	})
}
