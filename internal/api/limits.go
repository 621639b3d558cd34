package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/limit"
	"github.com/tallyhall/tallyhall/internal/fairqueue"
)

// Bounds on what clients can make a node hold and do. Connections, requests and the bytes of replies are divided
// among them: see [limit.Shares].
const (
	maxConnections = 16_384
	maxRequests    = 8192 // in progress; past it, 503
	maxEvicted     = 2048 // more, that have made way for others and not yet ended
	smallBody      = 16 << 10
	maxLarge       = 16 // requests in progress whose bodies may be larger than that
	smallReply     = 16 << 10
	maxReplyBytes  = 128 << 20 // in larger replies that are being sent; past it, 503
	maxPageBytes   = 512 << 10 // about what goes into one page of any list
	maxCostly      = 4
	turnLimit      = 8 * time.Second // to wait for a turn; past it, 503
)

// ownFiles are kept from clients, for the store, the log, peers, sources, the model and webhooks.
const ownFiles = 8192

// ConnectionLimit is how many connections this process can spare for clients. Under a low limit on open files, that is a quarter of them.
func ConnectionLimit() int {
	files := min(fileLimit(), maxConnections+ownFiles)
	return max(files-ownFiles, files/4)
}

// WebhookSockets is half of the files that clients cannot take.
func WebhookSockets() int { return (fileLimit() - ConnectionLimit()) / 2 }

func fileLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return int(min(files.Cur, math.MaxInt32))
}

// requestLimit leaves some connections that no waiting request can hold, for probes and refusals.
func requestLimit() int { return min(maxRequests, ConnectionLimit()*3/4) }

var errNoTurn = errors.New("it is busy with other large requests")

// guard bounds the requests in progress, turns anonymous writes away unread,
// and gives the mux's own errors the form of every other.
func guard(mux, signed *http.ServeMux) http.Handler {
	slots, entrance, large := limit.NewQuota(requestLimit(), maxEvicted), limit.NewTurnstile(), newLargeTurns()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store") // A cached read could go backward.
		v := visitOf(r.Context())
		slot := slots.Enter(fairqueue.ClientAt(r.RemoteAddr), v.evict)
		if slot == nil {
			unsure(errors.New("it is serving too many requests")).write(w)
			return
		}
		defer slot.Leave()
		v.seats = append(v.seats, slot)
		if err := entrance.Pass(r.Context()); err != nil {
			unsure(err).write(w)
			return
		}
		_, v.route = mux.Handler(r)
		if v.route == "" {
			v.temperAstray(noRoute(mux, r)).write(w)
			return
		}
		if r.Method == http.MethodPost && r.URL.Path != epochsPath && r.URL.Path != forksPath && namesNobody(r) && !signedBatch(r) {
			v.temper(anonymous()).write(w)
			return
		}
		// A signature covers the body, so a stranger can have any body decoded.
		// Even a short batch is hundreds of requests.
		if r.Method == http.MethodPost && (r.ContentLength < 0 || r.ContentLength > smallBody || r.URL.Path == batchPath) {
			done, err := large.take(r.Context())
			if err != nil {
				unsure(errNoTurn).write(w)
				return
			}
			defer done()
		}
		if most := callBodyBytes(r); most > 0 {
			v.body, _ = io.ReadAll(io.LimitReader(r.Body, most)) // A longer or a broken one is refused later.
			r.Body = io.NopCloser(bytes.NewReader(v.body))
		}

		// Every body is JSON, and curl -d calls it a form.
		r.Header.Set("Content-Type", "application/json")
		if signedWrite(r) {
			signed.ServeHTTP(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

// sizeOf is about what a question takes in a reply.
func sizeOf(q *client.Question) int {
	const fixed = 768
	size := fixed + len(q.Args) + len(q.Metadata) + len(q.PolicyMetadata) + len(q.Answer) + len(q.Reason) + len(strings.Join(q.Links, ""))
	if q.Proof != nil {
		size += fixed + len(q.Proof.Statement)*4/3
	}
	return size
}

// costly waits for a turn to do heavy work, which must not crowd out the log.
func (s *server) costly(ctx context.Context) (done func(), err error) {
	return takeTurn(ctx, s.costlyTurns)
}

// callBodyBytes is the most that a call's signature may cover of its body, or 0 if the request is no such call.
func callBodyBytes(r *http.Request) int64 {
	switch {
	case r.Method != http.MethodPost:
	case strings.HasPrefix(r.URL.Path, webhooksPath):
		return slack
	case isCheck(r):
		return maxCheckBytes
	}
	return 0
}

// pools keep three quarters of something for enrolled applications. Addresses
// are cheap, so strangers could otherwise take all of it.
type pools struct{ enrolled, strangers *limit.Shares }

func newPools(size int) pools {
	return pools{limit.NewShares(size - size/4), limit.NewShares(size / 4)}
}

func (p pools) take(v *visit, n int) (release func(), ok bool) {
	if v.enrolled() {
		return p.enrolled.Take(v.client(), n)
	}
	return p.strangers.Take(v.client(), n)
}
