package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyhall/tallyhall/client"
)

const (
	receiverLate = 15 * time.Second
	firstRetry   = 500 * time.Millisecond
	longestRetry = 5 * time.Minute
	maxReply     = 4 << 10 // read only so that the connection can be used again
)

// errGone is how Standard Webhooks lets a receiver say "stop".
var errGone = errors.New("the receiver answered 410, so the webhook is removed")

// follow delivers a hook's events one at a time, in order.
func (b *Board) follow(ctx context.Context, h *hook, feed Feed) {
	for after := h.Through; ; {
		var entries []client.Entry
		var through uint64
		if !b.persist(ctx, h, func() (err error) { entries, through, err = feed.Next(ctx, h.App, after); return err }) {
			return
		}
		for _, entry := range entries {
			if !b.persist(ctx, h, func() error { return b.post(ctx, h, entry) }) {
				return
			}
			b.advance(h, entry.Seq)
		}
		b.advance(h, through)
		after = through
	}
}

func (b *Board) advance(h *hook, through uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h.Through, h.trouble, b.moved = through, nil, true
}

// persist tries until it succeeds or the hook is stopped. It never gives an
// event up: a receiver that is back after a week gets them all.
func (b *Board) persist(ctx context.Context, h *hook, try func() error) (succeeded bool) {
	for failures := 1; ; failures++ {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		pause := min(firstRetry<<min(failures-1, 16), longestRetry)
		pause -= rand.N(pause / 4)
		b.mu.Lock()
		h.trouble = &client.WebhookTrouble{Failures: failures, Last: err.Error(), Retry: time.Now().Add(pause).UTC()}
		if errors.Is(err, errGone) {
			err = errors.Join(err, b.replace(h, b.without(h)))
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

func (b *Board) post(ctx context.Context, h *hook, entry client.Entry) error {
	now := time.Now()
	body, err := json.Marshal(client.WebhookEvent{Type: client.EventType(entry.Question.Status), Timestamp: now.UTC(), Data: entry})
	if err != nil {
		return err
	}
	signer, err := standard.NewWebhook(h.Secret)
	if err != nil {
		return err
	}
	// A question ends once, so its id names the event at every node.
	signature, err := signer.Sign(entry.Question.ID, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", "Tallyhall")
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, entry.Question.ID)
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
	return fmt.Errorf("the receiver answered %d", response.StatusCode)
}
