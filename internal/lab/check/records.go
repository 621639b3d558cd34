package check

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// recordsAtOnce is large because a node must wait for the log before it may
// say that it has no record of a refused question.
const recordsAtOnce = 256

// A Witness gives vote records from the honest nodes of a running network.
type Witness struct {
	Record func(ctx context.Context, id string) (*dossier.Dossier, error) // such as [Fetcher.Fetch]
	Now    func() time.Duration                                           // the clock of the history
	// Height returns one that the log has passed, or 0. It is needed only if other checkers read at other moments.
	Height func(ctx context.Context) uint64
}

// ReadRecords gives the checker the records of these questions as they all stood
// at one moment, and passes each to use, with its index. Calls of use may overlap.
//
// Reading takes time, and a network with questions open moves on meanwhile: an
// outcome that was read while open would seem to be overtaken by one read later.
// So those that have not ended are read again, until none has moved since its
// last reading. A status only grows, so each then held between those two passes.
// Every reply is also held to the order of real time, so a stale one still shows.
//
// After a failure it reads no further pass, and the checker gets what there is.
func (c *Checker) ReadRecords(ctx context.Context, w Witness, ids []string, use func(int, *dossier.Dossier, *certificate.Question) error) (err error) {
	readings := make([]*reading, len(ids))
	for i, id := range ids {
		readings[i] = &reading{index: i, id: id}
	}
	keep := func(r *reading) error {
		defer func() { r.record = nil }()
		return use(r.index, r.record, c.Served(r.record))
	}
	for again := true; again; {
		var height uint64
		if w.Height != nil {
			height = w.Height(ctx)
		}
		var pass errgroup.Group
		pass.SetLimit(recordsAtOnce)
		for _, r := range readings {
			pass.Go(func() error {
				if err := c.read(ctx, w, r, height); err != nil || r.stage != ended {
					return err
				}
				return keep(r)
			})
		}
		err = pass.Wait()
		again = err == nil && slices.ContainsFunc(readings, func(r *reading) bool { return r.moved })
		readings = slices.DeleteFunc(readings, func(r *reading) bool { return r.stage == ended })
	}
	for _, r := range readings {
		if r.record != nil {
			err = cmp.Or(err, keep(r))
		}
	}
	return err
}

// A reading is the latest that a witness said of one question.
type reading struct {
	index  int
	id     string
	record *dossier.Dossier // nil if it has none; the checker knows whether it should
	stage  stage
	passes int
	moved  bool // or, at its first pass, is open and so may move
}

func (c *Checker) read(ctx context.Context, w Witness, r *reading, height uint64) error {
	e := Event{Op: Read, Question: r.id, Node: AnyNode, Sent: w.Now(), Code: http.StatusOK}
	record, err := w.Record(ctx, r.id)
	e.Got = w.Now()
	shown := unknown
	switch {
	case err == nil:
		shown, e.Status, e.Position = stageOf(string(record.Record.Status)), string(record.Record.Status), record.Record.Position
	case client.StatusCode(err) == http.StatusNotFound:
		record, e.Code = nil, http.StatusNotFound
	default:
		return err
	}
	// Only a step forward counts, or a node that wavered would be read for ever.
	r.moved = shown > r.stage && (r.passes > 0 || shown != ended)
	r.record, r.stage, r.passes = record, max(r.stage, shown), r.passes+1
	if shown != ended {
		c.Observe(e)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.trace(r.id)
	t.readAt, t.witnessed = height, Sighting{shown == ended, e.Node, e.Got}
	return nil
}
