package client

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The headers of a signed request.
const (
	HeaderKey       = "Idempotency-Key"
	HeaderApp       = "Tallyhall-App"
	HeaderSigner    = "Tallyhall-Key" // the public key, in hexadecimal
	HeaderSignature = "Tallyhall-Signature"
	HeaderUntil     = "Tallyhall-Until" // when a write's signature expires, in Unix milliseconds
	HeaderTime      = "Tallyhall-Time"  // in Unix seconds; only on calls that stay off the log
)

var (
	errAnonymous = errors.New("a write needs an application's key or a token")
	errWorn      = errors.New("the signature is near its expiry")

	// ErrUnsendable means that the caller's input is at fault, and that no node has seen the request.
	ErrUnsendable = errors.New("the request cannot be sent")
)

// post prepares a write, in the application's name.
func post[T any](c *Client, r *record.Request, path string, body []byte) (*call[T], error) {
	header, err := c.credentials()
	if err == nil {
		err = c.adopt(r)
	}
	if err != nil {
		return nil, err
	}
	if r.Key != "" {
		header.Set(HeaderKey, r.Key)
	}
	k := &call[T]{Exchange: Exchange{Op: r.Kind.String(), Key: r.Key}, method: http.MethodPost, path: path, header: header, body: body, write: r}
	if c.verifier != nil {
		header.Set(HeaderProve, ProveRefusal)
		k.refusal = func(p *Problem) (proved bool, err error) {
			if p.DateProof != nil {
				return true, c.verifier.expired(p, r)
			}
			if p.Proof == nil {
				return false, nil
			}
			p.Salt = "" // It would be one node's word.
			return true, c.verifier.refusal(p, r)
		}
	}
	return k, nil
}

// adopt checks r and makes it the application's.
func (c *Client) adopt(r *record.Request) error {
	r.App = c.cfg.App
	if err := r.Check(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsendable, err)
	}
	if !record.Printable(r.Key) {
		return fmt.Errorf("%w: an idempotency key is printable ASCII, without spaces", ErrUnsendable)
	}
	return nil
}

// pastDate is how long a signature outlasts a log's date that is ahead. Such a date hardly moves.
const pastDate = 10 * time.Second

// signPast signs to outlast a date of the log too, in Unix milliseconds.
func (c *Client) signPast(ctx context.Context, r *record.Request, date int64) error {
	network, err := c.networkID(ctx)
	if err == nil {
		r.Until = max(time.Now().Add(record.SignatureLife).UnixMilli(), date+pastDate.Milliseconds())
		r.Sign(network, c.cfg.Key)
	}
	return err
}

// signatureUse is how long a signature is sent, before a new one is made. The rest of its life allows for a slow clock.
// Refusals are then counted afresh, since each holds only for the signature that it was given to, and for older ones.
const signatureUse = 2 * time.Minute

// worn reports whether a request must be signed before it is sent.
func worn(r *record.Request) bool {
	return time.Until(time.UnixMilli(r.Until)) < record.SignatureLife-signatureUse
}

// credentials returns the headers that every write has.
func (c *Client) credentials() (http.Header, error) {
	if c.cfg.Key == nil {
		return nil, errAnonymous
	}
	header := http.Header{"Content-Type": {"application/json"}}
	c.introduce(header)
	return header, nil
}

func (c *Client) introduce(header http.Header) {
	header.Set(HeaderApp, c.cfg.App)
	header.Set(HeaderSigner, hex.EncodeToString(c.cfg.Key.Public().(ed25519.PublicKey)))
}

// signCall signs a request that stays off the log. Without a key it does
// nothing, and the node shows only what is public.
func (c *Client) signCall(request *http.Request, target string, body []byte) error {
	if c.cfg.Key == nil {
		return nil
	}
	network, err := c.networkID(request.Context())
	if err != nil {
		return err
	}
	signed := record.Call{App: c.cfg.App, Method: request.Method, Target: target, Unix: uint64(time.Now().Unix()), Body: body}
	signed.Sign(network, c.cfg.Key)
	c.introduce(request.Header)
	request.Header.Set(HeaderTime, strconv.FormatUint(signed.Unix, 10))
	request.Header.Set(HeaderSignature, hex.EncodeToString(signed.Signature))
	return nil
}
