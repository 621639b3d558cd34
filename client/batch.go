package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The most that one request to ask a batch may hold.
const (
	MaxBatch      = 500
	MaxBatchBytes = 1 << 20
)

// A Row is one question of a batch: see [Client.Ask].
type Row struct {
	Contract string          `json:"contract"`
	Key      string          `json:"key" doc:"Its idempotency key."`
	Args     json.RawMessage `json:"args"`

	Metadata  json.RawMessage `json:"metadata,omitempty"`
	Links     []string        `json:"links,omitempty"`
	Statement string          `json:"statement,omitempty"`
}

// A SignedRow is a row as it is sent.
type SignedRow struct {
	Row
	Salt      string `json:"salt,omitempty" doc:"Of the statement. Not needed with a token."`
	Until     int64  `json:"until,omitempty" doc:"When its signature expires, in Unix milliseconds. Not needed with a token or a bundle."`
	Signature string `json:"signature,omitempty" doc:"As for one question. Not needed with a token or a bundle."`
}

// A Bundle is one signature for many rows.
type Bundle struct {
	Requests  []string `json:"requests" nullable:"false" minItems:"1" maxItems:"500" doc:"The digests of the requests that are signed, in hexadecimal. The batch may have any of them, in any order."`
	Until     int64    `json:"until" doc:"When the signature expires, in Unix milliseconds."`
	Signature string   `json:"signature" doc:"Of the root of a tree over those digests, in hexadecimal."`
}

// A BatchReply has a result for each row, in order.
type BatchReply struct {
	Results []RowResult `json:"results"`
}

// A RowResult is the reply that a row would have had if it was sent alone.
type RowResult struct {
	Row      int       `json:"row" doc:"From 1."`
	Question *Question `json:"question,omitempty" doc:"With its receipt, if it was taken."`
	Problem  *Problem  `json:"problem,omitempty" doc:"Otherwise. After a 429 or a 503, send the row again."`
}

// A RowError is why one row was not taken. If a node refused it, but not [RefusedForGood], it may yet be.
type RowError struct {
	Row int // from 1
	Err error
}

func (e *RowError) Error() string { return fmt.Sprintf("row %d: %v", e.Row, e.Err) }
func (e *RowError) Unwrap() error { return e.Err }

// AskAll submits any number of questions, some hundreds at a time, which reach
// the log in no particular order. For each row it returns the question, or nil
// if the row is among the refused. While the network is busy, it waits.
//
// An error means that the fate of some rows is unknown. Sending them all again
// is safe, and does not double any.
func (c *Client) AskAll(ctx context.Context, rows []Row) (questions []*Question, refused []*RowError, err error) {
	header, err := c.credentials()
	if err == nil {
		_, err = c.networkID(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	questions = make([]*Question, len(rows))
	var batches []*batch
	for i, row := range rows {
		prepared, err := c.prepare(i, row)
		if err != nil {
			refused = append(refused, &RowError{i + 1, err})
			continue
		}
		if len(batches) == 0 || !batches[len(batches)-1].add(prepared) {
			batches = append(batches, &batch{Client: c, header: header, questions: questions, rests: rests{}, patient: true})
			batches[len(batches)-1].add(prepared)
		}
	}
	err = eachLot(batches, requestsAtOnce, func(b *batch) error { return b.settle(ctx) })
	for _, b := range batches {
		refused = append(refused, b.refused...)
	}
	refused = slices.DeleteFunc(refused, func(refusal *RowError) bool {
		salt := firstSalt(refusal.Err)
		if salt == nil || err != nil {
			return salt != nil
		}
		questions[refusal.Row-1], refusal.Err = c.ask(ctx, rows[refusal.Row-1], salt)
		if StatusCode(refusal.Err) != 0 {
			return false
		}
		err = refusal.Err
		return true
	})
	slices.SortFunc(refused, func(a, b *RowError) int { return cmp.Compare(a.Row, b.Row) })
	return questions, refused, err
}

// A batch is as many rows as fit in one request.
type batch struct {
	*Client
	header    http.Header
	rows      []*batchRow // that are unsettled
	bytes     int
	bundle    Bundle
	rests     rests
	patient   bool        // it waits for busy nodes
	questions []*Question // of all batches, by row
	refused   []*RowError
	words     int // that nodes have given on any row, each for the first time
}

func (b *batch) add(row *batchRow) (fits bool) {
	const signing = 256 // bytes at most, for a row and for a batch
	size := len(row.members) + signing
	fits = len(b.rows) < MaxBatch && b.bytes+size+signing <= MaxBatchBytes
	if fits {
		b.rows, b.bytes = append(b.rows, row), b.bytes+size
	}
	return fits
}

func (b *batch) settle(ctx context.Context) error {
	for vain := 0; len(b.rows) > 0; vain++ {
		sleep(ctx, pause(2*vain))
		before := b.words
		if err := b.send(ctx); err != nil {
			return err
		}
		if b.words > before {
			vain = 0
		}
	}
	return nil
}

type batchRow struct {
	index    int
	request  record.Request
	members  []byte // of its JSON
	takers   witnesses
	refusers witnesses // of its present signature
	settled  bool
}

func (c *Client) prepare(index int, row Row) (*batchRow, error) {
	r, members, err := c.asking(row, nil)
	if err == nil {
		err = c.adopt(&r)
	}
	return &batchRow{index: index, request: r, takers: witnesses{}, members: fmt.Appendf(nil, `"contract":%s,"key":%s,%s`, marshal(r.Subject), marshal(r.Key), members)}, err
}

func (b *batch) signAll(ctx context.Context) error {
	network, err := b.networkID(ctx)
	if err != nil {
		return err
	}
	b.bundle = Bundle{Until: time.Now().Add(record.SignatureLife).UnixMilli()}
	digests := make([]record.Digest, len(b.rows))
	for i, row := range b.rows {
		digests[i], row.request.Until, row.refusers = row.request.Digest(), b.bundle.Until, witnesses{}
		b.bundle.Requests = append(b.bundle.Requests, digests[i].String())
	}
	b.bundle.Signature = hex.EncodeToString(record.NewBundle(digests).Sign(network, b.bundle.Until, b.cfg.Key))
	return nil
}

// send asks the rows, and keeps those that are still unsettled. As with one question, one node's refusal settles nothing.
func (b *batch) send(ctx context.Context) error {
	if worn(&b.rows[0].request) {
		if err := b.signAll(ctx); err != nil {
			return err
		}
	}
	// Rows that need many witnesses go by themselves, to many nodes at once.
	widely := slices.ContainsFunc(b.rows, (*batchRow).heardOf) && b.toBelieve() > maxInFlight
	rows := slices.DeleteFunc(slices.Clone(b.rows), func(row *batchRow) bool { return widely && !row.heardOf() })
	body, n := fmt.Appendf(nil, `{"bundle":%s,"questions":[`, marshal(b.bundle)), len(rows)
	for _, row := range rows {
		body = fmt.Appendf(body, "{%s},", row.members)
	}
	k := &call[BatchReply]{
		Exchange: Exchange{Op: "batch"}, method: http.MethodPost, path: "/v1/questions",
		header: b.header, body: append(body[:len(body)-1], "]}"...), patient: b.patient, rests: b.rests,
	}
	k.check = func(reply *BatchReply) (proved bool, err error) {
		if len(reply.Results) != n {
			return false, fmt.Errorf("%w: %d results for %d rows", ErrBadProof, len(reply.Results), n)
		}
		for i, result := range reply.Results {
			if result.Question == nil && result.Problem == nil {
				return false, fmt.Errorf("%w: row %d has no result", ErrBadProof, i+1)
			} else if result.Question != nil {
				if err := b.asked(result.Question, rows[i].request); err != nil {
					return false, err
				}
			}
		}
		return b.verifier != nil, nil
	}
	k.heed = func(node int, reply *BatchReply) {
		for i, result := range reply.Results {
			b.weigh(rows[i], result, node)
		}
	}
	if widely {
		k.word = func(*BatchReply) string { return kept }
		if slices.ContainsFunc(rows, func(row *batchRow) bool { return row.takers[kept] == nil }) {
			k.word = answered
		}
	}
	_, node, err := k.somewhere(ctx, b.Client, witnesses{})
	b.Client = b.From((node + 1) % len(b.cfg.Nodes))
	b.rows = slices.DeleteFunc(b.rows, func(row *batchRow) bool { return row.settled })
	return err
}

func (row *batchRow) heardOf() bool { return len(row.takers)+len(row.refusers) > 0 }

// weigh counts one node's reply to a row, as if the row was sent alone.
func (b *batch) weigh(row *batchRow, result RowResult, node int) {
	var given, needed int
	switch problem := result.Problem; {
	case row.settled:
	case result.Question != nil:
		var word string
		result.Question, word = b.beside(result.Question, &row.request)
		given = row.takers.add(word, node)
		needed, _ = b.toAgree(word)
	case isRefusal(problem) && len(row.takers) == 0 && !worn(&row.request):
		given, needed = row.refusers.addRefusal(problem, node), b.toRefuse(problem.Status)
	default:
		b.rests.note(node, problem)
	}
	if given == 0 {
		return
	}
	b.words++
	row.settled = given >= needed
	switch problem := result.Problem; {
	case !row.settled:
	case result.Question != nil:
		b.questions[row.index] = result.Question
	default:
		if len(problem.Errors) > 0 { // The detail counts the rows of this request, not the caller's.
			problem.Detail = problem.Errors[0].Location + ": " + problem.Errors[0].Message
		}
		b.refused = append(b.refused, &RowError{row.index + 1, problem})
	}
}
