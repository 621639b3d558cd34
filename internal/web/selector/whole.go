package selector

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// Whole says how data shows that it is not one page of several. The usual signs of a next page count too, but for a token beside a Total or a Next.
type Whole struct {
	File  bool   // one record is all, though it may link to the next
	Total string // the path of the number of all rows, which must be here
	Next  string // the path of a value that is empty on the last page
	Under int    // a page is full at this many rows

	Stated int // rows in all, by a reply's headers. No template gives it
}

// ErrGoesOn means that a row which is sought, or which should be counted, may be on another page.
var ErrGoesOn error = formError("it is only one page of the data, and has a next")

// checkWhole returns an error if what was selected may not be all that there is.
func (w *walk) checkWhole(root node, values []any) error {
	if len(values) == 0 && reportsError(root) {
		return otherForm("it reports an error")
	}
	if w.goesOn(root) && !w.spec.PicksOneRow(values) {
		return ErrGoesOn
	}
	if len(values) < w.spec.Whole.Stated && !w.spec.PicksOneRow(values) && w.mostRows(root) < w.spec.Whole.Stated {
		return fmt.Errorf("%w: its headers count %d rows", ErrGoesOn, w.spec.Whole.Stated)
	}
	if w.next != nil {
		next, err := w.place(w.next, root)
		if err != nil {
			return err
		}
		if !isBlank(next) {
			return fmt.Errorf("%w: %s is not empty", ErrGoesOn, w.spec.Whole.Next)
		}
	}
	if w.total == nil && w.spec.Whole.Under == 0 {
		return nil
	}
	return w.checkCount(root)
}

func (w *walk) checkCount(root node) error {
	rows, err := w.follow(w.pathToRows(), root)
	switch {
	case err != nil:
		return err
	case w.spec.Whole.Under > 0 && len(rows) >= w.spec.Whole.Under:
		return fmt.Errorf("%w: its %d rows fill a page", ErrGoesOn, len(rows))
	case w.total == nil:
		return nil
	}
	total, err := w.place(w.total, root)
	if err != nil {
		return err
	}
	if text, isText := total.(string); isText {
		if number, err := w.spec.Decimal.Number(text); err == nil {
			total = number
		}
	}
	if number, ok := total.(json.Number); !ok || notation.Compare(number, json.Number(strconv.Itoa(len(rows)))) != 0 {
		return fmt.Errorf("%w: it has %d rows, and %s is %s", ErrGoesOn, len(rows), w.spec.Whole.Total, Sketch(total))
	}
	return nil
}

// pathToRows returns the selector up to its first choice, and without that.
func (s *Selector) pathToRows() []step {
	i := slices.IndexFunc(s.path, step.chooses)
	if i < 0 && s.spec.Format == XML {
		return s.path
	}
	if i < 0 {
		i = slices.IndexFunc(s.path, func(s step) bool { return s.kind == byIndex })
	}
	if i < 0 {
		return append(slices.Clone(s.path), step{kind: each})
	}
	return s.allAt(i)
}

// mostRows returns the most that the selector chooses among at any step, since a service may count any of those.
func (w *walk) mostRows(root node) int {
	rows, _ := w.follow(w.pathToRows(), root) // What is no list has none.
	most := len(rows)
	for i, s := range w.path {
		if s.chooses() {
			rows, _ = w.follow(w.allAt(i), root) // Rows that were not chosen may be of another form.
			most = max(most, len(rows))
		}
	}
	return most
}

// allAt returns the selector up to a step, which then takes all that it could.
func (s *Selector) allAt(i int) []step {
	if s.spec.Format == XML {
		return append(slices.Clone(s.path[:i]), step{kind: s.path[i].kind, name: s.path[i].name})
	}
	return append(slices.Clone(s.path[:i]), step{kind: each})
}

func (w *walk) place(path []step, root node) (any, error) {
	found, err := w.follow(path, root)
	if len(found) == 0 {
		return nil, err
	}
	return w.valueOf(found[0]), nil
}

func isBlank(value any) bool {
	return slices.Contains([]string{"<nil>", "", "false", "0", "[]", "map[]"}, fmt.Sprint(value))
}

// errorNames are those under which a service that keeps its form, with an empty list, says why.
var errorNames = []string{"error", "errors", "error_message", "errorMessage"}

func reportsError(root node) bool {
	if document, isXML := root.(*element); isXML {
		return slices.ContainsFunc(document.children[0].children, func(e *element) bool {
			saysNothing := isBlank(e.text) && len(e.attributes)+len(e.children) == 0
			return slices.Contains(errorNames, e.name) && !saysNothing
		})
	}
	top, _ := root.(datum).any.(map[string]any)
	return IsError(top)
}

// IsError reports whether an object of JSON tells of one.
func IsError(object map[string]any) bool {
	return slices.ContainsFunc(errorNames, func(name string) bool { return !isBlank(object[name]) })
}

// PicksOneRow reports whether a selector has found one row by its place from the start, as $.results[0].price does.
// That stays the same, whatever a next page holds. Rows within it might go on.
func (s Spec) PicksOneRow(values []any) bool {
	path, _ := parsePath(s.Format, s.Path) // One that is refused has no index.
	isIndex := func(s step) bool { return s.kind == byIndex }
	needsAll := func(s step) bool { return s.chooses() || s.index < 0 }
	return slices.ContainsFunc(path, isIndex) && !slices.ContainsFunc(path, needsAll) && len(values) == 1 && !holdsRows(values[0], 0)
}
