package client

import (
	"context"
	"fmt"
	"net/http"
)

// An Epoch is a stretch of a network's life with one set of validators and
// settings. Applications need not follow them: the network's id and public key
// never change, so every proof stays valid.
type Epoch struct {
	Number   uint64 `json:"number"`
	First    uint64 `json:"first" doc:"The height of its first block."`
	Document []byte `json:"document,omitempty" doc:"The file that the validators signed, which names the epoch before. Absent for the genesis."`
}

// A Change asks for the next epoch to begin.
type Change struct {
	Document []byte `json:"document" doc:"The file that over two thirds of the old validators and of the new have signed."`
}

// Epoch returns an epoch that has begun, as one node reports it. The present
// one's number is in a [NodeStatus].
func (c *Client) Epoch(ctx context.Context, number uint64) (*Epoch, error) {
	return public[Epoch]("epoch", fmt.Sprint("/v1/epochs/", number)).anywhere(ctx, c)
}

// HandIn gives the network an epoch's signed document, and returns once over a third of
// the nodes say that the epoch has begun. It needs no credentials, and may be repeated.
func (c *Client) HandIn(ctx context.Context, document []byte) (*Epoch, error) {
	k := &call[Epoch]{Exchange: Exchange{Op: "hand in"}, method: http.MethodPost, path: "/v1/epochs", body: marshal(Change{document})}
	k.word = func(e *Epoch) string { return fmt.Sprint(e.Number, " ", e.First) }
	return k.anywhere(ctx, c)
}
