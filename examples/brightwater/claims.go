package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

// A claim's reference is its idempotency key, so however often it is sent, it
// is one question, whose id is known before it is asked.
type claim struct {
	ID                                     string
	Reference, Policy, Incident, Statement string
}

func (c claim) question() client.Row {
	args, _ := json.Marshal(map[string]string{"incident": c.Incident}) // Strings always encode.
	return client.Row{Contract: c.Policy, Key: c.Reference, Args: args, Statement: c.Statement}
}

// fileClaims writes claims in the books before it sends them. The network thus
// never decides a claim that the books have not heard of.
func (o *office) fileClaims(ctx context.Context, file string) error {
	bad := badRows{}
	rows, err := readSheet(file, bad, "claim", "policy", "incident", "statement")
	if err != nil {
		return err
	}
	claims := make([]claim, len(rows))
	for i, r := range rows {
		claims[i] = claim{client.QuestionID(o.app, r.cells[0]), r.cells[0], r.cells[1], cmp.Or(r.cells[2], "latest"), r.cells[3]}
	}
	clashes, err := o.books.enter(claims)
	if err != nil {
		return err
	}
	refused, err := o.send(ctx)
	if err != nil {
		return err
	}
	filed := 0
	for i, c := range claims {
		if why := cmp.Or(clashes[i], refused[c.ID]); why != nil {
			bad[rows[i].number] = why
		} else {
			filed++
		}
	}
	fmt.Printf("%d claims are filed\n", filed)
	for _, c := range claims {
		delete(refused, c.ID)
	}
	if len(refused) > 0 {
		err = fmt.Errorf("%d claims of an earlier run were refused, as is said above", len(refused))
	}
	return errors.Join(err, bad.err(file))
}

// send files every claim in the books that has no receipt yet, an earlier run's too.
// It tells of each refusal before the books hear of it, so that no claim is struck out in silence, even by a run that then dies.
func (o *office) send(ctx context.Context) (refused map[string]error, err error) {
	unsent, err := o.books.unsent()
	if err != nil || len(unsent) == 0 {
		return nil, err
	}
	refused = map[string]error{}
	bar := progress(len(unsent), "claims")
	for some := range slices.Chunk(unsent, stride) {
		var rows []client.Row
		for _, c := range some {
			rows = append(rows, c.question())
		}
		_, failures, err := o.network.AskAll(ctx, rows)
		if err != nil {
			return nil, err
		}
		if len(failures) > 0 {
			fmt.Fprintln(os.Stderr) // to end the line of the progress bar
		}
		for _, f := range failures {
			c := some[f.Row-1]
			refused[c.ID] = fmt.Errorf("claim %q: %w", c.Reference, f.Err)
			if why := whyToKeep(f.Err); why != "" {
				refused[c.ID] = fmt.Errorf("%w; %s, so it stays in the books as it is, and the next run sends it again", refused[c.ID], why)
			}
			fmt.Fprintln(os.Stderr, refused[c.ID])
		}
		if err := o.books.sent(some, refused); err != nil {
			return nil, err
		}
		bar.Add(len(some))
	}
	return refused, nil
}

// whyToKeep says why a claim that nodes refused must not be struck out, if it must not.
func whyToKeep(refusal error) string {
	switch status := client.StatusCode(refusal); {
	case status == http.StatusPaymentRequired:
		return "it only waits for the spending cap to lift"
	case status != 0 && !client.RefusedForGood(refusal): // A node that saw it could still carry it.
		return "it may yet be taken"
	}
	return ""
}

// pay follows the network's results from where the books stop. The stream
// proves each result and its place, so no node can add one or leave one out.
// Every one is booked, whoever asked it, and nothing is booked by any other way.
func (o *office) pay(ctx context.Context, forEver bool) error {
	refused, err := o.send(ctx)
	if err != nil {
		return err
	}
	cursor, open, err := o.books.standing()
	for id := range refused {
		delete(open, id) // This run cannot count on its ever being asked.
	}
	if err != nil || len(open) == 0 && !forEver {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var closing sync.Mutex
	closed := func(id string) {
		closing.Lock()
		defer closing.Unlock()
		delete(open, id)
		if len(open) == 0 && !forEver {
			stop(errNoneOpen)
		}
	}
	var reminding sync.WaitGroup
	reminding.Go(func() { o.remind(ctx, firstReminder, closed) })
	defer reminding.Wait()
	defer stop(nil)
	for entry, err := range o.network.Stream(ctx, cursor) {
		if context.Cause(ctx) == errNoneOpen {
			break
		} else if client.StatusCode(err) == http.StatusUnprocessableEntity {
			return fmt.Errorf("%w; to go on, run `brightwater rewind`, and then this again", err)
		} else if err != nil {
			return err
		}
		if err := o.book(entry); err != nil {
			return err
		}
		closed(entry.Question.ID)
	}
	return nil
}

var errNoneOpen = errors.New("no claim is open")

const firstReminder, lastReminder = 30 * time.Second, time.Hour

// remind sends the open claims again, ever more rarely. A recovery of the network can lose one that
// has its receipt, and nothing shows that. A refusal strikes none out: its policy may have been lost too.
//
// It also closes a claim that has ended on another owner's policy, which the stream will never bring.
func (o *office) remind(ctx context.Context, wait time.Duration, closed func(id string)) {
	for ; ; wait = min(2*wait, lastReminder) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		var rows []client.Row
		trouble := each(o.books, openClaims, func(c claim) { rows = append(rows, c.question()) })
		for some := range slices.Chunk(rows, stride) {
			questions, failures, err := o.network.AskAll(ctx, some)
			trouble = errors.Join(trouble, err)
			for _, q := range questions {
				if q != nil && q.Status.Ended() && q.Owner != o.app {
					fmt.Printf("%s on %s: %s, and it is for %s to pay, not this office\n", q.Key, q.Contract, q.Status, q.Owner)
					trouble = errors.Join(trouble, o.books.dismiss(q.ID))
					closed(q.ID)
				}
			}
			for _, f := range failures {
				trouble = errors.Join(trouble, fmt.Errorf("claim %q is still open: %w", some[f.Row-1].Key, f.Err))
			}
		}
		if trouble != nil && ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, trouble)
		}
	}
}

func (o *office) book(entry client.Event) error {
	news, err := o.books.close(outcome{Reference: o.referenceOf(entry.Question), Question: entry.Question}, entry.Seq)
	if err != nil {
		return err
	}
	for _, c := range news {
		c.tell()
	}
	return nil
}

func (c outcome) tell() {
	switch q := c.Question; {
	case c.Undone:
		fmt.Printf("%s on %s: undone by a recovery; a person must look at it\n", c.Reference, q.Contract)
	case c.Again:
		fmt.Printf("%s on %s: ended again (%s, %d), and has been paid before; a person must look at it\n", c.Reference, q.Contract, q.Status, q.Paid)
	case c.Held:
		fmt.Printf("%s on %s: %d is held, since a recovery undid a payout on this policy; a person must look at it\n", c.Reference, q.Contract, q.Paid)
	case q.Status == client.Final && q.Outcome == client.OutcomeUnresolved:
		fmt.Printf("%s on %s: pay %d, but the evidence does not settle what is owed; a person must look at it\n", c.Reference, q.Contract, q.Paid)
	case q.Status == client.Final && q.Note != "":
		fmt.Printf("%s on %s: pay %d (%s)\n", c.Reference, q.Contract, q.Paid, q.Note)
	case q.Status == client.Final:
		fmt.Printf("%s on %s: pay %d\n", c.Reference, q.Contract, q.Paid)
	default:
		fmt.Printf("%s on %s: undetermined (%s); a person must look at it\n", c.Reference, q.Contract, q.Reason)
	}
}

// referenceOf names a claim by its key, and by who asked it if that was not the office.
func (o *office) referenceOf(q client.Question) string {
	switch q.App {
	case o.app:
		return q.Key
	case client.Watcher:
		return "watch:" + q.Key
	}
	return q.App + ":" + q.Key
}
