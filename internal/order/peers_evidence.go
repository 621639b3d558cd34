package order

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// A DoubleSignature shows that one key chose two blocks at one step of a log,
// which an honest validator never does. Checking it takes nothing but itself,
// and the recoveries: see [DoubleSignature.Excused].
type DoubleSignature struct {
	Log      string            `json:"log"`    // see [Config.LogID]
	Member   int               `json:"member"` // the reporter's word; only the key is proved
	Key      ed25519.PublicKey `json:"key"`
	Messages [2]SignedMessage  `json:"messages"`
}

// A SignedMessage is a vote or a proposal, in the form in which CometBFT signs it.
type SignedMessage struct {
	Bytes     []byte `json:"bytes"`
	Signature []byte `json:"signature"`
}

// Verify checks the evidence, and says at which step the key signed twice.
func (d DoubleSignature) Verify() (step string, err error) {
	if len(d.Key) != ed25519.PublicKeySize {
		return "", errors.New("it names no Ed25519 key")
	}
	var choices [2]choice
	for i, m := range d.Messages {
		if !cmted.PubKey(d.Key).VerifySignature(m.Bytes, m.Signature) {
			return "", fmt.Errorf("the key did not sign message %d", i+1)
		}
		if choices[i], err = readChoice(m.Bytes); err != nil {
			return "", fmt.Errorf("message %d is neither a vote nor a proposal: %w", i+1, err)
		}
	}
	switch first, second := choices[0], choices[1]; {
	case first.log != d.Log || second.log != d.Log:
		return "", errors.New("the messages are not both of this log")
	case first.step != second.step:
		return "", errors.New("the messages are for different steps")
	case first.block == second.block:
		return "", errors.New("the messages choose the same block")
	}
	return choices[0].step, nil
}

// Excused reports whether a recovery lies between the two messages of verified evidence, as far as
// the sign state in cfg knows. Its operators then allowed every key to sign at that step again.
func (d DoubleSignature) Excused(cfg Config) (bool, error) {
	if err := cfg.complete(); err != nil {
		return false, err
	}
	m, err := readSignState(cfg)
	if err == nil && m.Lost {
		err = errors.New("the mark that lists the recoveries is lost")
	}
	first, _ := readChoice(d.Messages[0].Bytes)
	second, _ := readChoice(d.Messages[1].Bytes)
	return slices.ContainsFunc(m.Recoveries, func(r Recovery) bool {
		return recoveries{r}.void(first.height, first.signed) != recoveries{r}.void(second.height, second.signed)
	}), err
}

// A choice is what a signed message says.
type choice struct {
	log, step, block string
	height           int64
	signed           time.Time
}

func readChoice(message []byte) (choice, error) {
	describe := func(what string, height, round int64) string {
		return fmt.Sprintf("the %s of height %d, round %d", what, height, round)
	}
	var p cmtproto.CanonicalProposal
	if protoio.UnmarshalDelimited(message, &p) == nil && p.Type == cmtproto.ProposalType {
		return choice{p.ChainID, describe("proposal", p.Height, p.Round), p.BlockID.String(), p.Height, p.Timestamp}, nil
	}
	var v cmtproto.CanonicalVote
	if err := protoio.UnmarshalDelimited(message, &v); err != nil {
		return choice{}, err
	}
	switch v.Type {
	case cmtproto.PrevoteType:
		return choice{v.ChainID, describe("prevote", v.Height, v.Round), v.BlockID.String(), v.Height, v.Timestamp}, nil
	case cmtproto.PrecommitType:
		return choice{v.ChainID, describe("precommit", v.Height, v.Round), v.BlockID.String(), v.Height, v.Timestamp}, nil
	}
	return choice{}, fmt.Errorf("its type is %d", v.Type)
}
