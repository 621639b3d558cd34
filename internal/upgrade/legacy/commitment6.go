package legacy

import (
	"crypto/subtle"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Commitment6 returns what a record of rules 4 has for a seat that committed to a vote. That has 16 bytes, and the rest are zeros.
func Commitment6(voter record.Voter, vote record.Vote, salt record.Salt) (c record.Commitment) {
	const endOfVote, checkBytes, least, step, size = 0x80, 8, 18, 8, 16
	short := max(len(vote)+checkBytes-least, 0)
	hidden := make([]byte, least+(short+step-1)/step*step)
	hidden[copy(hidden, vote)] = endOfVote
	for block, text := 0, hidden; len(text) > 0; block++ {
		pad := record.Hash("hide", salt[:], voter.Draw[:], record.Number(voter.Hearing), record.Number(voter.Validator), []byte{byte(block)})
		text = text[subtle.XORBytes(text, text, pad[:]):]
	}
	digest := record.Hash("commitment", hidden)
	copy(c[:size], digest[:])
	return c
}
