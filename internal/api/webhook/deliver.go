package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyhall/tallyhall/client"
)

const (
	receiverLate = 15 * time.Second
	firstRetry   = 500 * time.Millisecond
	longestRetry = 5 * time.Minute
	longestRest  = 3600    // seconds for which a Retry-After is heeded
	maxReply     = 4 << 10 // read only so that the connection can be used again
)

var errFeed = errors.New("this node cannot read its events")

// errKeyEnded holds a hook where it is, so that its owner loses nothing by changing keys, and a thief gets nothing more.
var errKeyEnded = errors.New("the key that set this webhook has expired or been revoked; set it again with another")

// Undone, from a [Feed], holds a hook where it is until its owner replays it, since the receiver may have acted on
// results whose questions will end again. It is the seq of a result that is known to come before those, or 0.
type Undone uint64

func (u Undone) Error() string {
	if u == 0 {
		return "a recovery has undone results that this webhook had passed, and their questions may end again. They are those that do not come again, and some may come that it never had; replay it from 0"
	}
	return fmt.Sprintf("a recovery has undone the results above %d that this webhook had passed, and their questions may end again; see to those, and replay it from %[1]d", uint64(u))
}

// errGone is how Standard Webhooks lets a receiver say "stop".
var errGone = errors.New("the receiver answered 410, so the webhook is removed")

// persist tries until it succeeds or the hook is stopped. It never gives an
// event up: a receiver that is back after a week gets them all.
func (b *Board) persist(ctx context.Context, h *hook, event string, try func() error) (succeeded bool) {
	trouble := new(client.WebhookTrouble)
	defer b.forget(h, trouble)
	for failures := 1; ; failures++ {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		pause := min(firstRetry<<min(failures-1, 16), longestRetry)
		told, _ := errors.AsType[answered](err)
		pause = max(pause-rand.N(pause/4), told.retryAfter)
		b.mu.Lock()
		*trouble = client.WebhookTrouble{Event: event, Failures: failures, Last: tell(err), Retry: time.Now().Add(pause).UTC()}
		if failures == 1 {
			h.troubles = append(h.troubles, trouble)
		}
		if errors.Is(err, errGone) && !h.Gone && slices.Contains(b.hooks, h) {
			gone := h.clone()
			gone.Gone = true
			err = errors.Join(err, b.replace(h, append(b.without(h), gone)))
		}
		b.mu.Unlock()
		b.logger.Info("a webhook failed", "app", h.App, "name", h.Name, "failures", failures, "error", err)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return false
		}
	}
}

// forget stops showing a trouble that has passed.
func (b *Board) forget(h *hook, trouble *client.WebhookTrouble) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h.troubles = slices.DeleteFunc(h.troubles, func(t *client.WebhookTrouble) bool { return t == trouble })
}

func (b *Board) post(ctx context.Context, h *hook, event *client.Event) error {
	now := time.Now()
	body, err := json.Marshal(client.WebhookEvent{Type: event.Type, Timestamp: event.At, Data: *event})
	if err != nil {
		return err
	}
	signature, err := h.sign(event.ID, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", "Tallyhall")
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, event.ID)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, signature)

	response, err := b.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which may hold a secret
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxReply)
	switch {
	case response.StatusCode/100 == 2:
		return nil
	case response.StatusCode == http.StatusGone:
		return errGone
	}
	return answered{response.StatusCode, time.Duration(min(client.RetryAfter(response.Header), longestRest)) * time.Second}
}

// sign returns a signature for each of the hook's secrets.
func (h *hook) sign(id string, at time.Time, body []byte) (string, error) {
	var signatures []string
	for _, secret := range slices.Compact([]string{h.Secret, cmp.Or(h.OldSecret, h.Secret)}) {
		signer, err := standard.NewWebhook(secret)
		if err != nil {
			return "", err
		}
		signature, err := signer.Sign(id, at, body)
		if err != nil {
			return "", err
		}
		signatures = append(signatures, signature)
	}
	return strings.Join(signatures, " "), nil
}

// answered is a receiver's status, other than success.
type answered struct {
	status     int
	retryAfter time.Duration
}

// isBusy reports whether it speaks for all events, and not only for the one that was sent.
func (a answered) isBusy() bool {
	return a.status == http.StatusTooManyRequests || a.status == http.StatusServiceUnavailable
}

func (a answered) Error() string { return fmt.Sprintf("the receiver answered %d", a.status) }

// tell says what went wrong, and no more. An error's own text names proxies,
// resolvers and open ports, which would let an application map the operator's network.
func tell(err error) string {
	if status, ok := errors.AsType[answered](err); ok {
		return status.Error()
	} else if undone, ok := errors.AsType[Undone](err); ok {
		return undone.Error()
	} else if undone, ok := errors.AsType[PerhapsUndone](err); ok {
		return undone.Error()
	} else if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "the receiver's certificate does not hold"
	} else if errors.Is(err, errGone) || errors.Is(err, errFeed) || errors.Is(err, errKeyEnded) || errors.Is(err, errOutdated) {
		return strings.SplitN(err.Error(), "\n", 2)[0]
	}
	return fmt.Sprintf("the receiver could not be reached, or did not answer within %s", receiverLate)
}
