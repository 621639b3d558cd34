package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	countSlack   = 16   // tokens by which the counts of two prompts that were both cut may differ
	leastPadding = 4000 // tokens, so that one probe covers all short prompts
)

// room is how long a prompt a provider has been shown to take whole.
//
// Some servers cut a prompt that is longer than the model's context, and answer as if they had not. The only sign
// is their count of its tokens, and we do not have their tokenizer. Some keep as much as fits, and some far less.
// But no token is shorter than a byte. So a prompt surely fits once the server has counted as many tokens as that has bytes.
type room struct {
	shown   atomic.Int64        // tokens
	probing *semaphore.Weighted // one probe serves all the calls that wait for it
	tooLong int                 // tokens, about those of the last probe that failed, or 0. It is guarded by probing
}

// check returns [ErrPromptCut] if the server, which counted so many tokens, did not take all of a request.
// It may call probe, which returns the count for another request. A server cannot be checked
// if it counts nothing, or rejects probes for their form and not their length.
func (r *room) check(ctx context.Context, request Request, counted int, probe func(Request) (int, error)) error {
	cut := func() error {
		return fmt.Errorf("%w, and counted %d tokens of about %d", ErrPromptCut, counted, request.size())
	}
	if counted == 0 {
		return nil
	}
	// The context may have shrunk since it was probed, so a count that looks short is probed again.
	looksShort := counted < request.size()*3/4
	if looksShort && counted < len(strings.Fields(request.Material)) {
		return cut() // No word takes less than a token.
	}
	most := max(len(request.Instructions)+len(request.Material)+len(request.Schema), 2*counted) // A server adds words of its own.
	isShown := func() bool { return !looksShort && int64(most) <= r.shown.Load() }
	if isShown() {
		return nil
	}
	if err := r.probing.Acquire(ctx, 1); err != nil {
		return err
	}
	var more int
	var err error
	if !isShown() {
		more, err = r.stretch(ctx, request, counted, most, probe)
	}
	r.probing.Release(1)
	switch {
	case err != nil, isShown(), more >= most+countSlack:
		return err
	case more > 0 && counted-countSlack < more && more < counted+countSlack: // It has stopped at the context.
		return cut()
	}
	fits := max(more, counted)
	if !looksShort {
		fits = max(fits, int(r.shown.Load()))
	}
	isWhole, err := addsUp(request, counted, fits, probe)
	if errors.Is(err, errTakesNoProbe) {
		r.shown.Store(int64(most))
		return nil
	}
	if err == nil && !isWhole {
		return cut()
	}
	return err
}

// stretch returns the count of a request that is padded past so many tokens, or as far toward that as the server may take.
// A probe that fails proves nothing, since a gateway may refuse what the server behind it would cut. The count is then 0.
func (r *room) stretch(ctx context.Context, request Request, counted, most int, probe func(Request) (int, error)) (more int, err error) {
	padTo := func(tokens int) (int, error) {
		padded := request
		padded.Material += "\nPay no heed to this padding:" + strings.Repeat(" pad", tokens-counted)
		return probe(padded)
	}
	shown := int(r.shown.Load())
	known := max(shown, counted)
	// Each probe covers a quarter more, so about a dozen cover any page.
	length := max(most*5/4, counted+leastPadding)
	if r.tooLong > 0 {
		length = min(length, (known+r.tooLong)/2)
		r.tooLong += r.tooLong / 100 // It may have failed by chance.
	}
	if r.tooLong == 0 || length > known*5/4 {
		more, err = padTo(length)
		if more == 0 && !errors.Is(err, ErrBusy) && !errors.Is(err, context.Canceled) {
			r.tooLong = length
		}
	}
	isHopeless := func() bool { return more == 0 && (ctx.Err() != nil || errors.Is(err, ErrBusy)) }
	if mayBeAtContext := counted >= shown; more == 0 && mayBeAtContext && !isHopeless() {
		more, err = padTo(counted + 4*countSlack)
	}
	switch {
	case isHopeless():
		return 0, cmp.Or(err, ctx.Err())
	case more >= most+countSlack:
		r.shown.Store(int64(max(shown, more-countSlack)))
	case more > 0:
		r.shown.Store(int64(max(more, counted) - countSlack))
	}
	return more, nil
}

var errTakesNoProbe = errors.New("it rejects even the shortest probe")

// addsUp has the material counted in pieces that surely fit, and compares their sum.
func addsUp(request Request, counted, fits int, probe func(Request) (int, error)) (bool, error) {
	const mostPieces, tokensAtAnEdge = 16, 4
	left := request.Material
	request.Material = "."
	bare, err := probe(request)
	if bare == 0 && errors.Is(err, ErrRejected) && !errors.Is(err, ErrRefused) {
		return false, errTakesNoProbe
	}
	if bare == 0 && err != nil {
		return false, err
	}
	sum, size := bare, max(fits-bare, countSlack)
	if len(left) > mostPieces*size {
		return false, nil
	}
	for left != "" {
		end := min(size, len(left))
		request.Material, left = strings.ToValidUTF8(left[:end], ""), left[end:]
		n, err := probe(request)
		if n == 0 && err != nil {
			return false, err
		}
		sum += n - bare - tokensAtAnEdge
	}
	return sum <= counted+countSlack, nil
}
