package contract

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"cel.dev/cel-go/common/types/ref"
)

// A feed that has lost a shock and kept its aftershock looks like one in which the shock was revised and redated, unless the aftershock
// was there all along. So a vote has marks of the later rows that its seat saw beside the report, and an appeal is given those.

const (
	markBytes = 6
	// marksPerSource is the least room that a source has for marks.
	marksPerSource = 16
	// MaxMarks bounds a vote's.
	MaxMarks = 3 * marksPerSource
)

// Beside returns the marks of the ids of what source i reports, of the rows that it keeps and that began after that, and of its close rows.
// Rows roll off oldest first, so the oldest have one each, and the last stands for all the rest. There are none unless one row gives that alone.
func (c *Case) Beside(i int, values []any, report Answer) (marks []string) {
	t := c.template
	if !t.MarksRows || report.IsZero() || report.Inconclusive() != "" {
		return nil
	}
	rows := c.rowsAlone(i, values)
	if !slices.ContainsFunc(rows, func(row Answer) bool { return sameStated(row, report) }) {
		return nil
	}
	later := slices.DeleteFunc(rows, func(row Answer) bool { return !t.beginsAfter(t.Span(row).First, report) })
	marks = c.ownIDs(i, values, report)
	closest, _, _ := c.closeRows(i, values, report, marks != nil)
	if len(closest) > mostCloseRows {
		closest = nil
	}
	room, sum := marksPerSource-len(marks)-len(closest), uint64(0)
	if marks == nil { // A count adds up only so many, and more could push out an id.
		room = c.marksOfASource() - len(closest)
	}
	for n, hash := range hashRows(i, later) {
		sum += hash
		if n+1 < room || n+1 == len(later) {
			marks, sum = append(marks, markOf(sum)), 0
		}
	}
	return append(marks, closest...)
}

// MarksAsRow returns the mark that a report has at each source, as a row beside an earlier one.
func (c *Case) MarksAsRow(report Answer) (marks []string) {
	if !c.template.MarksRows || report.IsZero() || report.Inconclusive() != "" {
		return nil
	}
	b, _ := c.Brief() // It has a subject.
	for i := range b.Sources {
		marks = append(marks, markOf(hashRows(i, []Answer{report})[0]))
	}
	return marks
}

// marksOfASource shares a vote's room among the sources that map data.
func (c *Case) marksOfASource() int {
	var b Brief
	_ = c.template.listSources(&b, c.scope()) // It has done so before.
	mapped := 0
	for i := range b.Sources {
		if b.Mapped(i) {
			mapped++
		}
	}
	return max(MaxMarks/mapped, marksPerSource)
}

// keepsOnlyOthers reports whether source i keeps some rows, and each is surely not the report's: it was seen beside that, or came clearly after the question.
func (c *Case) keepsOnlyOthers(i int, values []any, report Answer, beside []string) bool {
	t := c.template
	if !t.MarksRows {
		return false
	}
	rows := c.rowsAlone(i, values)
	if len(rows) == 0 || !t.beginsAfter(t.Span(rows[0]).First, report) {
		return false
	}
	known, sum := 0, uint64(0)
	for n, hash := range hashRows(i, rows) {
		sum += hash
		if slices.Contains(beside, markOf(sum)) {
			known, sum = n+1, 0
		}
	}
	return !slices.ContainsFunc(rows[known:], func(row Answer) bool { return !c.Misses(row, report) })
}

// rowsAlone returns the answer that each kept row would give by itself, oldest first; or nil, if any gives none that is dated.
func (c *Case) rowsAlone(i int, values []any) (answers []Answer) {
	t := c.template
	m, s, reader := c.readAgain(i, values)
	rows, _ := m.rows(values, s, reader) // If that fails there are none.
	for _, row := range rows {
		s.rows = newList([]ref.Val{row})
		alone, err := m.answerOf(t, s)
		if err != nil || t.Span(alone) == (Span{}) {
			return nil
		}
		answers = append(answers, alone)
	}
	slices.SortFunc(answers, func(a, b Answer) int {
		return cmp.Or(cmp.Compare(t.Span(a).First, t.Span(b).First), compareStated(a, b))
	})
	return answers
}

// hashRows numbers the rows that say the same, or one that was revised into another's twin would pass for it.
func hashRows(source int, sorted []Answer) (hashes []uint64) {
	first := 0
	for n, row := range sorted {
		if !sameStated(row, sorted[first]) {
			first = n
		}
		digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", source, n-first, row.body.stated))
		hashes = append(hashes, binary.LittleEndian.Uint64(digest[:]))
	}
	return hashes
}

func markOf(sum uint64) string {
	mark := binary.LittleEndian.AppendUint64(nil, sum)[:markBytes]
	mark[0] = min(mark[0], idHead-1)
	return hex.EncodeToString(mark)
}

// In a packed vote the marks come last, after the head of a group with no sites.
const marksHead = 0

// appendMarks adds as many as fit a vote that is not deflated. Ids go first, and all or none, since an appeal takes a row that has none of them for another.
func appendMarks(packed []byte, marks []string) []byte {
	fitting := min(len(marks), MaxMarks, (MaxAnswer-len(packed)-1)/markBytes)
	others := slices.DeleteFunc(slices.Clone(marks), isID)
	ids := slices.DeleteFunc(slices.Clone(marks), func(mark string) bool { return !isID(mark) })
	if fitting < max(len(ids), 1) {
		return packed
	}
	packed = append(packed, marksHead)
	for _, mark := range append(ids, others...)[:fitting] {
		packed, _ = hex.AppendDecode(packed, []byte(mark)) // It was encoded here.
	}
	return packed
}

func unpackMarks(packed string) (marks []string) {
	for ; len(packed) >= markBytes; packed = packed[markBytes:] {
		marks = append(marks, hex.EncodeToString([]byte(packed[:markBytes])))
	}
	return marks
}

// Unmarked returns a packed vote without its marks, which change with rows that it does not report.
func (t *Template) Unmarked(packed []byte) []byte {
	if !t.MarksRows {
		return packed
	}
	vote, _ := t.UnpackVote(packed) // What is no vote has none.
	if vote.Beside == nil {
		return packed
	}
	return slices.Clip(packed[:len(packed)-1-markBytes*len(vote.Beside)])
}
