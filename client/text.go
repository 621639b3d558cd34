package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/url"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Statement is what one party wrote about a question: the asker's statement,
// or the reason for an appeal. The log has only its hash.
type Statement struct {
	Kind    string    `json:"kind" enum:"statement,reason"`
	App     string    `json:"app" doc:"Its author."`
	FiledAt time.Time `json:"filed_at"`
	Request string    `json:"request" doc:"The digest of the ask or the appeal that it came with."`
	Hash    string    `json:"hash" doc:"Of the salt and the text, as on the log."`

	Status   string    `json:"status" enum:"kept,erased,unreachable" doc:"unreachable: no validator that answered has it."`
	Text     string    `json:"text,omitempty"`
	Salt     string    `json:"salt,omitempty"`
	ErasedAt time.Time `json:"erased_at,omitzero" required:"false"`
}

// A StatementList is all that the parties wrote about a question, oldest first.
type StatementList struct {
	Statements []Statement `json:"statements"`
}

// Statements returns what the parties wrote about a question, as over a third of the
// nodes report it. Only the parties may read it.
func (c *Client) Statements(ctx context.Context, id string) ([]Statement, error) {
	k := get[StatementList]("statements", "/v1/questions/"+url.PathEscape(id)+"/statements")
	k.check = func(list *StatementList) (bool, error) {
		for _, s := range list.Statements {
			salt, _ := hex.DecodeString(s.Salt)
			hash, _ := hex.DecodeString(s.Hash)
			if s.Text != "" && !bytes.Equal(record.Text{Salt: salt, Words: s.Text}.Hash(), hash) {
				return false, fmt.Errorf("%w: a text does not have its hash", ErrBadProof)
			}
		}
		return false, nil
	}
	k.word = inFull
	list, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return list.Statements, nil
}

// Erase has the validators destroy what has been written about a question: all
// of it if the client is the contract's owner, and otherwise its own. It returns
// once that order is on the log. The result and its proof are not affected.
func (c *Client) Erase(ctx context.Context, contract, id string) error {
	r := record.Request{Kind: record.Erase, Key: rand.Text(), Subject: contract, Body: []byte(id)}
	return c.acknowledge(ctx, r, "/v1/questions/"+url.PathEscape(id)+"/erasures?contract="+url.QueryEscape(contract), []byte("{}"))
}
