package legacy

import (
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

type openQuestion6 struct {
	_                                   struct{} `cbor:",toarray"`
	Record                              question5
	Size, Waits, Turn, Disputed, Passed skipped
	Read                                uint16
	Known, Recalled                     skipped
	Seen                                []article
	Beside                              []string
	Informed                            record.HearingID

	HeadStart, KeptWaiting, Queued, Extended, LackedPages, MissedPages, TryDue, TryDivided skipped

	Refuting *round5
	Lapse    *struct {
		_      struct{} `cbor:",toarray"`
		Cause  uint8
		Reason string
	}
	Stay skipped
}

func (open *openQuestion6) setRecord(q question5) { open.Record = q }

func (open *openQuestion6) plain() (*stream.Question, error) {
	q, err := open.Record.plain()
	if err != nil {
		return nil, err
	}
	q.Read, q.Seen, q.Beside, q.Informed = open.Read, plainArticles(open.Seen), open.Beside, open.Informed
	if open.Refuting != nil {
		q.Refuting = new(stream.Refuting)
		q.Refuting.Round, err = open.Refuting.plain()
		if open.Lapse != nil {
			q.Refuting.Cause, q.Refuting.Reason = causes[open.Lapse.Cause], open.Lapse.Reason
		}
	}
	return q, err
}
