package twin

import (
	"bytes"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// linesOf describes all that a block has asked of a hall's node.
func linesOf(h *hall.Hall, e hall.Effects) []string {
	lines := dutyLines(e.Duties)
	for _, q := range e.Ended {
		_, digest := certificate.Encode(q)
		lines = append(lines, fmt.Sprintf("ended %s %x %q", q.ID, digest, record.Encode(view.Result(q, digest))))
	}
	for _, q := range e.Checked {
		_, digest := certificate.Encode(q)
		lines = append(lines, fmt.Sprintf("checked %s %x", q.ID, digest))
	}
	for _, r := range e.Replies {
		lines = append(lines, fmt.Sprintf("reply %x %v", record.Encode(r.Receipt()), r.Refusal))
	}
	for _, n := range view.AppendNotices(nil, h, e) {
		lines = append(lines, fmt.Sprintf("notice %q", record.Encode(n)))
	}
	for _, c := range e.Closings {
		lines = append(lines, fmt.Sprint("closing ", c))
	}
	if e.NeedsSeal || len(e.Dated) > 0 {
		lines = append(lines, fmt.Sprint("seal ", e.NeedsSeal, " dated ", e.Dated))
	}
	return lines
}

// dutyLines has every field of each, so that it covers a new one too. A run of duties on one matter has that only once.
func dutyLines(duties []kernel.Duty) (lines []string) {
	var last *kernel.Matter
	var lastLine string
	for _, d := range duties {
		if d.Matter != nil && d.Matter != last { // A hearing's matter can be made anew within a block.
			if line := matterLine(*d.Matter); line != lastLine {
				lines, lastLine = append(lines, line), line
			}
			last = d.Matter
		}
		d.Matter = nil
		lines = append(lines, fmt.Sprint("duty ", d))
	}
	return lines
}

// matterLine gives what each pointer leads to in place of its address.
func matterLine(m kernel.Matter) string {
	subject, _ := m.Case.Subject() // It has one.
	line := fmt.Sprint("matter ", subject, m.Asker.ID, m.Opinion(), m.Roster.Size(), m.Against != nil)
	m.Case, m.Asker, m.Rereads, m.Roster, m.Against = nil, nil, nil, nil, nil
	return fmt.Sprint(line, m)
}

func sameLines(first, second []string) error {
	for i := range max(len(first), len(second)) {
		if one, other := lineAt(first, i), lineAt(second, i); one != other {
			return fmt.Errorf("it has\n%s\nin place of\n%s", other, one)
		}
	}
	return nil
}

func lineAt(lines []string, i int) string {
	if i < len(lines) {
		return lines[i]
	}
	return "nothing"
}

func sameBytes(first, second []byte) error {
	if bytes.Equal(first, second) {
		return nil
	}
	at := 0
	for at < min(len(first), len(second)) && first[at] == second[at] {
		at++
	}
	const shown = 96 // on each side
	around := func(all []byte) []byte { return all[max(at-shown, 0):min(at+shown, len(all))] }
	return fmt.Errorf("around byte %d of %d it has\n%q\nin place of\n%q", at, len(first), around(second), around(first))
}
