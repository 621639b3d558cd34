package model

import (
	"context"
	"errors"
	"math/bits"
	"strings"
	"sync"
	"time"
)

const (
	countSlack = 16 // tokens by which the counts of two prompts that were both cut may differ

	// Probes are in tokens. The least covers all short prompts, and the longest the bytes of a whole page with its instructions.
	leastProbe, longestProbe = 4000, 48_000
	// probeRest is how long probes stay shorter than one that failed.
	probeRest = 10 * time.Minute
)

// A counter is a provider, as far as it can tell how much of a prompt it takes.
type counter interface {
	// statedContext returns the size that the server itself gives, in tokens, or 0.
	statedContext(context.Context) int
	// count returns the tokens that it counts in a request. It may give an error too, which is then about the reply.
	count(context.Context, Request) (int, error)
}

// room is how long a prompt a provider is known to take whole.
//
// Some servers cut a prompt that is longer than the model's context, and answer as if they had not. The only sign
// is their count of its tokens, and we do not have their tokenizer. Some keep as much as fits, and some far less.
// But no token is shorter than a byte. So a prompt surely fits if it has no more bytes than the context has tokens.
//
// That size comes from the server, or else from the settings, or else from probes: prompts of mere padding, whose count shows that so
// much fits. They run in the background, one for all calls. A prompt that none of these covers is counted in pieces: see [room.addsUp].
//
// A server may be started again with a smaller context. So one that states its size is asked after each reply. Of any other, all is
// learned anew if it was down, or if a count that looks short or round proves to be of a cut prompt.
type room struct {
	server counter
	life   context.Context // of the probes

	mu      sync.Mutex
	fits    int  // tokens
	setting int  // the operator's word for that, until it proves false
	counts  bool // the server has given a count
	asked   bool // for its context
	states  bool // it gave that
	isFinal bool // fits is the whole context, so probes could add nothing
	probing *probe

	// A probe that fails only makes the next ones shorter. It may have met a quota or a queue, so it says nothing about any prompt.
	failed   int
	failedAt time.Time

	sparsest float64       // see [room.looksShort]
	doubting chan struct{} // has room for the one count that is being looked into
}

// A probe is one try to show that more fits.
type probe struct {
	done   chan struct{}
	passed bool
}

func newRoom(life context.Context, server counter, setting int) *room {
	return &room{server: server, life: life, setting: setting, sparsest: usualSparsest, doubting: make(chan struct{}, 1)}
}

// prepare begins to find out whether a request fits, so that this takes no longer than the call itself.
func (r *room) prepare(request Request) { r.widen(request.bytes()) }

// check returns [ErrPromptCut] if the server, which counted so many tokens, did not take all of a request.
// A server cannot be checked if it counts nothing, or rejects probes for their form and not their length.
func (r *room) check(ctx context.Context, request Request, counted int) error {
	if counted == 0 {
		return nil
	}
	r.mu.Lock()
	r.counts = true
	states := r.states
	r.mu.Unlock()
	if states {
		states = r.askAgain(ctx)
	}
	if r.looksShort(request, counted) {
		if isSettled, err := r.lookInto(ctx, request, counted); isSettled {
			return err
		}
	}
	need := max(request.bytes(), 2*counted) // A server adds words of its own.
	for p := r.widen(need); p != nil; p = r.widen(need) {
		select {
		case <-p.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !p.passed {
			break
		}
	}
	r.mu.Lock()
	fits := r.fits
	r.mu.Unlock()
	switch {
	case need > fits:
	case states || !isRound(counted):
		return nil
	default:
		err := r.growsWhenPadded(ctx, request, counted)
		if errors.Is(err, ErrPromptCut) {
			r.forget(request)
		}
		return err
	}
	err := r.addsUp(ctx, request, counted, fits)
	if errors.Is(err, errTakesNoProbe) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.fits = max(r.fits, 2*need)
		return nil
	}
	return err
}

// askAgain takes the size that the server now states, and reports whether it states any.
func (r *room) askAgain(ctx context.Context) (states bool) {
	stated := r.server.statedContext(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if stated == 0 {
		r.unlearn()
		return false
	}
	r.fits = stated
	return true
}

// isRound reports whether a count is about a power of two, as the sizes of contexts are.
func isRound(counted int) bool {
	const leastContext, kept = 2048, 4 // A server keeps a few tokens for itself.
	above := counted + kept
	return above >= leastContext && above-1<<(bits.Len(uint(above))-1) < 2*kept
}

// widen returns the probe to wait for, and starts it if need be. It returns nil if so many tokens fit, or if no probe would help.
func (r *room) widen(need int) *probe {
	r.mu.Lock()
	defer r.mu.Unlock()
	if need <= r.fits || !r.counts || r.isFinal {
		return nil
	}
	if r.probing != nil {
		return r.probing
	}
	length := max(need+countSlack, min(need*3/2, longestProbe), leastProbe) // About six cover any page.
	if time.Since(r.failedAt) < probeRest && length >= r.failed {
		length = (r.fits + r.failed) / 2
	}
	if length < max(r.fits*5/4, leastProbe) && length < need+countSlack {
		return nil
	}
	p := &probe{done: make(chan struct{})}
	r.probing = p
	go r.run(p, length, r.asked, r.setting)
	r.asked = true
	return p
}

func (r *room) run(p *probe, length int, hasAsked bool, setting int) {
	var stated, counted int
	if !hasAsked {
		stated = r.server.statedContext(r.life)
	}
	if setting > 0 {
		length = min(setting*7/8, longestProbe) // which leaves room for the reply
	}
	if stated == 0 {
		counted, _ = r.server.count(r.life, Request{Instructions: "Reply with the word OK.", Material: padding(length), isProbe: true})
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	defer close(p.done)
	r.probing, p.passed = nil, counted >= length
	switch wasCut := counted > 0 && !p.passed; {
	case stated > 0:
		r.fits, r.isFinal, r.states = stated, true, true
	case setting > 0 && !wasCut:
		r.fits, r.isFinal = setting, true
	default:
		r.fits, r.setting = max(r.fits, counted-countSlack), 0
		if !p.passed {
			r.failed, r.failedAt = length, time.Now()
		}
	}
}

// padding has so many tokens, or more.
func padding(tokens int) string { return strings.Repeat(" pad", tokens+countSlack) }

// forget is for when a server has cut a prompt that should have fitted. It may have been started again with a smaller context.
func (r *room) forget(request Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.bytes() <= r.fits {
		r.unlearn()
		r.setting = 0
	}
}

// restart is for when a server is down. It may come back with another context.
func (r *room) restart() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unlearn()
}

// unlearn needs the lock.
func (r *room) unlearn() { r.fits, r.asked, r.states, r.isFinal = 0, false, false, false }
