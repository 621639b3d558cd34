package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
)

// Whether one prompt was cut can be told without knowing the context: the counts of its pieces must add up to its own.

const (
	// These are in characters for each token. English has about four, and no language has many more.
	usualSparsest, mostSparsest = 5.3, 8.0

	mostPieces, piecesAtOnce = 16, 4
	tokensAtAnEdge           = 4 // that a cut through a word may add
	pieceTries, pieceRest    = 5, time.Second
)

var errTakesNoProbe = errors.New("it rejects even the shortest probe")

func errCut(request Request, counted int) error {
	return fmt.Errorf("%w, and counted %d tokens of about %d", ErrPromptCut, counted, request.size())
}

func sparsity(request Request, counted int) float64 {
	return float64(utf8.RuneCountInString(request.Instructions)+utf8.RuneCountInString(request.Material)) / float64(counted)
}

// looksShort reports whether a count is lower, for its prompt's length, than any that has proved true.
// Nothing else would show that a context has shrunk.
func (r *room) looksShort(request Request, counted int) bool {
	if float64(request.bytes()) <= usualSparsest*float64(counted) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return sparsity(request, counted) > r.sparsest
}

// lookInto settles whether a prompt was cut, unless another's count has meanwhile shown that such counts are usual.
func (r *room) lookInto(ctx context.Context, request Request, counted int) (isSettled bool, err error) {
	select {
	case r.doubting <- struct{}{}:
		defer func() { <-r.doubting }()
	case <-ctx.Done():
		return true, ctx.Err()
	}
	if !r.looksShort(request, counted) {
		return false, nil
	}
	if counted < len(strings.Fields(request.Material)) { // No word takes less than a token.
		err = errCut(request, counted)
	} else {
		err = r.addsUp(ctx, request, counted, 0)
	}
	switch {
	case errors.Is(err, ErrPromptCut):
		r.forget(request)
	case err == nil, errors.Is(err, errTakesNoProbe):
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sparsest = min(1.1*sparsity(request, counted), mostSparsest)
		return true, nil
	}
	return true, err
}

// growsWhenPadded returns [ErrPromptCut] if a longer request has the same count, which is then the size of the context.
func (r *room) growsWhenPadded(ctx context.Context, request Request, counted int) error {
	longer := Request{Instructions: request.Instructions, Material: request.Material + "\nPay no heed to this padding:" + padding(3*countSlack), Schema: request.Schema}
	more, err := r.countSurely(ctx, longer)
	if err != nil && !errors.Is(err, ErrRejected) {
		return err
	}
	if more > 0 && counted-countSlack < more && more < counted+countSlack {
		return errCut(request, counted)
	}
	return nil
}

// addsUp has a request's material counted in pieces that surely fit, and returns [ErrPromptCut] unless their sum agrees.
func (r *room) addsUp(ctx context.Context, request Request, counted, fits int) error {
	with := func(material string) Request {
		return Request{Instructions: request.Instructions, Material: material, Schema: request.Schema}
	}
	bare, err := r.countSurely(ctx, with("."))
	if errors.Is(err, ErrRejected) && !errors.Is(err, ErrRefused) {
		return errTakesNoProbe
	}
	if err != nil {
		return err
	}
	if mayBeAtContext := counted >= fits; mayBeAtContext { // The sum would not show that a few tokens were lost.
		if err := r.growsWhenPadded(ctx, request, counted); err != nil {
			return err
		}
	}
	size := max(max(fits, counted)-bare, countSlack)
	if len(request.Material) > mostPieces*size {
		return errCut(request, counted)
	}
	var sum atomic.Int64
	pieces, ctx := errgroup.WithContext(ctx)
	pieces.SetLimit(piecesAtOnce)
	for piece := range slices.Chunk([]byte(request.Material), size) {
		pieces.Go(func() error {
			n, err := r.countSurely(ctx, with(strings.ToValidUTF8(string(piece), "")))
			n = cmp.Or(n, bare+len(piece)) // With no count, it may have had a token for each byte.
			sum.Add(int64(n - bare - tokensAtAnEdge))
			return err
		})
	}
	if err := pieces.Wait(); err != nil {
		return err
	}
	if bare+int(sum.Load()) > counted+countSlack {
		return errCut(request, counted)
	}
	return nil
}

// countSurely tries again after a quota, a timeout or an outage, since a good reply waits for the count.
func (r *room) countSurely(ctx context.Context, request Request) (int, error) {
	for try := 1; ; try++ {
		n, err := r.server.count(ctx, request)
		if n > 0 || err == nil {
			return n, nil
		}
		if errors.Is(err, ErrRejected) || try == pieceTries {
			return 0, err
		}
		if err := sleep(ctx, pieceRest<<try); err != nil {
			return 0, err
		}
	}
}
