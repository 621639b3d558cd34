package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"time"
)

// Get returns a question as it stands, whatever its status. An open one is proved to have
// stood so during the call, so no liar can turn it back or put off its deadlines for appeals.
// A result takes over a third of the nodes, since a recovery may have given it up.
func (c *Client) Get(ctx context.Context, id string) (*Question, error) {
	return c.witnessed(ctx, c.read(id, Now, 0))
}

// GetAt makes a single read at one node, which may wait up to timeout.
func (c *Client) GetAt(ctx context.Context, node int, id string, until Until, timeout time.Duration) (*Question, error) {
	if err := c.knows(node); err != nil {
		return nil, err
	}
	return c.read(id, until, timeout).once(ctx, c, node)
}

// A node is asked to hold a wait for so many times the patience. It holds none for longer than longestHold.
const holdFactor, longestHold = 10, 2 * time.Minute

// Wait returns a question once it has got as far as until. If it ends without
// an answer, Wait returns it together with [ErrUndetermined].
func (c *Client) Wait(ctx context.Context, id string, until Until) (*Question, error) {
	k := c.read(id, until, min(holdFactor*c.cfg.Patience, longestHold))
	k.done = func(q *Question) bool { return q.Reached(until) }
	k.patient = true
	q, err := c.witnessed(ctx, k)
	if err == nil && q.Status == Undetermined {
		err = fmt.Errorf("%w: %s", ErrUndetermined, q.Reason)
	}
	return q, err
}

func (c *Client) read(id string, until Until, timeout time.Duration) *call[Question] {
	k := get[Question]("get", "/v1/questions/"+url.PathEscape(id))
	k.ID, k.Until = id, until
	if until != Now {
		k.hold = timeout
		k.path += "?wait=" + string(until) + "&timeout=" + url.QueryEscape(timeout.String())
	}
	k.check = func(q *Question) (bool, error) {
		if q.Receipt != nil {
			return false, fmt.Errorf("%w: a read has no receipt", ErrBadProof)
		}
		return c.believe(q, id)
	}
	return k
}

// witnessed makes a read that takes witnesses for a result, and for an open question until one has a proof. None has while seals have stopped. Its deadlines
// drift from block to block, so witnesses need agree only to the minute. The earliest is given, since it is safe to appeal by that.
func (c *Client) witnessed(ctx context.Context, k *call[Question]) (*Question, error) {
	if c.verifier != nil && k.Until != UntilFinal {
		c.challenge(k)
	}
	earliest := map[string]*Question{} // by word
	k.word = func(q *Question) string {
		if q.Status.Ended() && !c.cfg.NeverRecovered {
			return stands(q)
		}
		return unproved(q)
	}
	k.heed = func(_ int, q *Question) {
		word := unproved(q)
		merged, deadlines := q.withDeadlines()
		_, others := cmp.Or(earliest[word], q).withDeadlines()
		for i := range min(len(deadlines), len(others)) {
			if others[i].Before(*deadlines[i]) {
				*deadlines[i] = *others[i]
			}
		}
		earliest[word] = merged
	}
	q, err := k.anywhere(ctx, c)
	if err != nil || unproved(q) == "" { // Proved replies may be of different states, and each is whole.
		return q, err
	}
	return earliest[unproved(q)], nil
}

// unproved is all of an open question but how its hearing is getting on, which changes too fast to be agreed.
func unproved(q *Question) string {
	if q.Status.Ended() || q.OpenProof != nil {
		return ""
	}
	steady, deadlines := q.withDeadlines()
	steady.Rounds, steady.Tokens, steady.Parked, steady.WaitsBehind = 0, Tokens{}, nil, nil
	for _, deadline := range deadlines {
		*deadline = deadline.Truncate(time.Minute)
	}
	return inFull(steady)
}

// withDeadlines returns a copy of q, and where that has its deadlines for appeals.
func (q Question) withDeadlines() (*Question, []*time.Time) {
	deadlines := []*time.Time{&q.AppealableUntil}
	if q.Windows != nil {
		q.Windows = new(*q.Windows)
		deadlines = append(deadlines, &q.Windows.Payer.Until, &q.Windows.Claimant.Until)
	}
	return &q, deadlines
}

// believe checks that q is about the question that was meant, and is proved if
// it claims to have ended.
func (c *Client) believe(q *Question, id string) (proved bool, err error) {
	switch {
	case q.ID != id:
		return false, fmt.Errorf("%w: the reply is about question %q", ErrBadProof, q.ID)
	case !q.Status.Ended():
		return false, q.CheckOpen()
	case c.verifier == nil:
		return false, nil
	}
	err = c.verifier.Result(q)
	return err == nil, err
}

// Record returns a question's vote record, as one node reports it.
func (c *Client) Record(ctx context.Context, id string) (*Record, error) {
	k := get[Record]("record", "/v1/questions/"+url.PathEscape(id)+"/record")
	k.ID = id
	return k.anywhere(ctx, c)
}

// RecordWithBytes is [Client.Record], with the sealed bytes of a question that has ended. It does not check them.
func (c *Client) RecordWithBytes(ctx context.Context, id string) (*Record, error) {
	k := get[Record]("record", "/v1/questions/"+url.PathEscape(id)+"/record?encoded=true")
	k.ID = id
	return k.anywhere(ctx, c)
}

// EncodedRecord returns the exact bytes of an ended question's vote record,
// checked against its RecordDigest. They name its hearings by their digests: see [Record.EncodedHearings].
func (c *Client) EncodedRecord(ctx context.Context, q *Question) ([]byte, error) {
	if !q.Status.Ended() {
		return nil, fmt.Errorf("question %s is still %s", q.ID, q.Status)
	}
	k := get[Record]("record", "/v1/questions/"+url.PathEscape(q.ID)+"/record?encoded=true")
	k.ID = q.ID
	k.check = func(r *Record) (bool, error) {
		if recordDigest(r.Encoded) != q.RecordDigest {
			return false, fmt.Errorf("%w: the record is not the one that was sealed", ErrBadProof)
		}
		return c.verifier != nil, nil
	}
	r, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return r.Encoded, nil
}

// Export returns the file that holds an ended question's whole record, for
// `tallyhall verify`. It asks another node if check returns an error, as it should
// for a file that is false. Check is given the client's verifier, which may be nil.
func (c *Client) Export(ctx context.Context, id string, check func(*Verifier, []byte) error) ([]byte, error) {
	k := get[json.RawMessage]("export", "/v1/questions/"+url.PathEscape(id)+"/export")
	k.ID, k.check = id, func(file *json.RawMessage) (bool, error) { return false, check(c.verifier, *file) }
	file, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return *file, nil
}

// Contract returns a contract with its state, as one node reports it.
func (c *Client) Contract(ctx context.Context, id string) (*Contract, error) {
	return get[Contract]("contract", "/v1/contracts/"+url.PathEscape(id)).anywhere(ctx, c)
}

// Template returns a published template, as one node reports it.
func (c *Client) Template(ctx context.Context, name string) (*Template, error) {
	return get[Template]("template", "/v1/templates/"+url.PathEscape(name)).anywhere(ctx, c)
}

// WitnessedSource returns the source of a template, as over a third of the nodes report it.
func (c *Client) WitnessedSource(ctx context.Context, name string) ([]byte, error) {
	k := get[Template]("template", "/v1/templates/"+url.PathEscape(name))
	k.word = func(t *Template) string { return inFull(&t.Source) }
	t, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return []byte(t.Source), nil
}

// Validators returns every validator's standing, as one node reports it.
func (c *Client) Validators(ctx context.Context) ([]Validator, error) {
	validators, err := public[[]Validator]("validators", "/v1/validators").anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return *validators, nil
}

// StatusAt asks one node about itself, once.
func (c *Client) StatusAt(ctx context.Context, node int) (*NodeStatus, error) {
	if err := c.knows(node); err != nil {
		return nil, err
	}
	return public[NodeStatus]("status", "/v1/status").once(ctx, c, node)
}

// HistoryAt asks one node, once, for up to limit of the questions that ended
// after the one numbered after. It returns the node's word, for those who audit
// nodes; a [Verifier] checks it.
func (c *Client) HistoryAt(ctx context.Context, node int, after uint64, limit int, detail Detail) (*Page, error) {
	if err := c.knows(node); err != nil {
		return nil, err
	}
	path := fmt.Sprintf("/v1/history?after=%d&limit=%d&detail=%s", after, limit, detail)
	return get[Page]("history", path).once(ctx, c, node)
}

func (c *Client) knows(node int) error {
	if node < 0 || node >= len(c.cfg.Nodes) {
		return fmt.Errorf("client: no node %d among %d", node, len(c.cfg.Nodes))
	}
	return nil
}
