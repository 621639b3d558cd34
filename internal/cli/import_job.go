package cli

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/book"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// An importJob puts the rows of one book on the network. It checks them all before it changes anything.
type importJob struct {
	book *book.Book
	step func(verb string, all int) (progress func(more int))

	update  *client.Update  // of the policies that exist; empty unless that was asked for
	fresh   []client.Policy // the other rows
	load    *client.Load
	clashes bool // some row has the id of a policy that differs from it
	isMade  bool
}

// check rejects, in the book, each row that the network would refuse.
func (j *importJob) check(ctx context.Context, c *client.Client, template string, updates bool) (err error) {
	rows, indexOf := j.book.Policies, map[string]int{}
	for i := range rows {
		indexOf[rows[i].ID] = i
	}
	j.update, j.fresh = new(client.Update), rows
	if updates {
		j.update, err = c.CheckUpdate(ctx, template, rows, j.step("compared", len(rows)))
		if err != nil {
			return err
		}
		slices.Sort(j.update.Missing)
		j.fresh = slices.DeleteFunc(slices.Clone(rows), func(row client.Policy) bool {
			_, isMissing := slices.BinarySearch(j.update.Missing, row.ID)
			return !isMissing
		})
	}
	for _, r := range j.update.Refused {
		j.book.Refuse(indexOf[r.ID], r.Problem.Detail)
	}
	j.load, err = c.NewLoad(template, j.fresh)
	if err != nil {
		return err
	}
	refused, err := j.load.Check(ctx, j.step("checked", len(j.fresh)))
	for _, r := range refused {
		problem, _ := errors.AsType[*client.Problem](r.Err) // A check gives nothing else.
		cause := problem.Detail
		if updates && !isTaken(problem) {
			cause += " (you have no policy with this id, so the row would make a new one)"
		}
		j.book.Refuse(indexOf[j.fresh[r.Row-1].ID], cause)
		j.clashes = j.clashes || isTaken(problem)
	}
	return err
}

func (j *importJob) make(ctx context.Context) error {
	if err := j.load.Make(ctx, j.step("made", len(j.fresh))); err != nil {
		return err
	}
	err := j.update.Make(ctx, j.step("changed", len(j.update.Changed)+len(j.update.Renewed)))
	j.isMade = err == nil
	return err
}

// An importReport says what became of a file's rows, or what would in a dry run.
type importReport struct {
	Rows      int                `json:"rows"`
	Made      bool               `json:"made"`
	Created   int                `json:"created"` // without --update, this counts the policies that an earlier run made too
	Amended   []string           `json:"amended"`
	Renewed   []string           `json:"renewed"`
	Unchanged int                `json:"unchanged"`
	Rejected  []book.RejectedRow `json:"rejected"`
}

func (j *importJob) report() importReport {
	sorted := func(ids []string) []string { return append([]string{}, slices.Sorted(slices.Values(ids))...) }
	r := importReport{Rows: j.book.Rows, Made: j.isMade, Amended: []string{}, Renewed: []string{}, Rejected: j.book.Rejected()}
	if len(r.Rejected) == 0 {
		r.Created, r.Amended, r.Renewed, r.Unchanged = len(j.fresh), sorted(j.update.Changed), sorted(j.update.Renewed), j.update.Unchanged
	}
	return r
}

func (j *importJob) tell(out io.Writer, updates bool) {
	r := j.report()
	noun := "policies"
	if r.Rows == 1 {
		noun = "policy"
	}
	if r.Made {
		explain.Printf(out, "imported %d %s", r.Rows, noun)
	} else {
		explain.Printf(out, "would import %d %s; nothing was changed", r.Rows, noun)
	}
	if updates {
		explain.Printf(out, "  %d new", r.Created)
		explain.Printf(out, "  %d amended%s", len(r.Amended), someIDs(r.Amended))
		explain.Printf(out, "  %d renewed%s", len(r.Renewed), someIDs(r.Renewed))
		explain.Printf(out, "  %d unchanged", r.Unchanged)
	}
}
