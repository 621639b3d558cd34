package client

import (
	"bytes"
	"fmt"
)

// An Auditor checks a bundle offline, line by line, and remembers only its total.
//
// Results end in order of time, and each names its owner's one before. So an unbroken chain has all of a period's, if it starts
// before the period or with the owner's first, and ends after the period or with the one that was last when that had passed.
type Auditor struct {
	Period *Period // once its line has been taken
	Total  AuditTotal

	verifier *Verifier
	seq      uint64 // of the latest result
	beyond   bool   // that ended after the period
	totalled bool
}

// Auditor returns one that has read nothing.
func (v *Verifier) Auditor() *Auditor {
	return &Auditor{verifier: v, Total: AuditTotal{Paid: []Paid{}}}
}

// Take checks the next line. After an error, the auditor must not be used.
func (a *Auditor) Take(line AuditLine) error {
	switch {
	case a.totalled:
		return fmt.Errorf("%w: something follows the total", ErrBadProof)
	case a.Period == nil:
		return a.takePeriod(line)
	case line.Before != nil:
		return a.takeResult(line, line.Before)
	case line.Result != nil:
		return a.takeResult(line, line.Result)
	case line.After != nil:
		return a.takeResult(line, line.After)
	case line.Total == nil || line.Period != nil:
		return fmt.Errorf("%w: a result or the total belongs here", ErrBadProof)
	case !a.complete():
		return fmt.Errorf("%w: the results that follow seq %d are missing", ErrBadProof, a.seq)
	case !bytes.Equal(marshal(line.Total), marshal(a.Total)):
		return fmt.Errorf("%w: the total is not that of the results", ErrBadProof)
	}
	a.totalled = true
	return nil
}

// Finish returns nil if the lines so far are a whole bundle.
func (a *Auditor) Finish() error {
	if !a.totalled {
		return fmt.Errorf("%w: the bundle breaks off before its total", ErrBadProof)
	}
	return nil
}

func (a *Auditor) takePeriod(line AuditLine) error {
	if line.Period == nil || line != (AuditLine{Period: line.Period}) {
		return fmt.Errorf("%w: a bundle begins with its period", ErrBadProof)
	}
	a.Period = line.Period
	return a.verifier.period(a.Period)
}

func (v *Verifier) period(p *Period) error {
	statement, err := v.Statement(p.Proof)
	if err != nil {
		return err
	} else if statement.Period == nil {
		return fmt.Errorf("%w: the proof is not of a period", ErrBadProof)
	}
	return sameFields(p, new(SealedPeriod(statement.Period, p.Proof)))
}

func (a *Auditor) takeResult(line AuditLine, row *AuditRow) error {
	statement, err := a.verifier.Statement(row.Proof)
	if err != nil {
		return err
	} else if statement.Result == nil || statement.Result.Owner != a.Period.Owner {
		return fmt.Errorf("%w: the proof is not of a result on a contract of %s", ErrBadProof, a.Period.Owner)
	}
	opens := a.seq == 0 && line.Before != nil
	switch err := sameFields(row, auditRow(statement.Seq, new(Sealed(statement.Result)), row.Proof)); {
	case err != nil:
		return err
	case row.Seq <= a.seq:
		return fmt.Errorf("%w: the result with seq %d is repeated, or out of order", ErrBadProof, row.Seq)
	case a.complete():
		return fmt.Errorf("%w: the result with seq %d lies beyond the period's end", ErrBadProof, row.Seq)
	case statement.Previous != a.seq && !opens:
		return fmt.Errorf("%w: the result with seq %d is missing before this one", ErrBadProof, statement.Previous)
	}
	belongs := a.note(row)
	if line != belongs {
		return fmt.Errorf("%w: the result with seq %d is on the wrong side of the period's edge", ErrBadProof, row.Seq)
	}
	return nil
}

// note takes the owner's next result, and returns its line.
func (a *Auditor) note(row *AuditRow) AuditLine {
	a.seq, a.beyond = row.Seq, !row.EndedAt.Before(a.Period.Until)
	switch {
	case a.beyond:
		return AuditLine{After: row}
	case row.EndedAt.Before(a.Period.From):
		return AuditLine{Before: row}
	}
	a.Total.add(row)
	return AuditLine{Result: row}
}

// complete reports whether no later result can be in the period.
func (a *Auditor) complete() bool { return a.beyond || a.seq >= a.Period.Last }
