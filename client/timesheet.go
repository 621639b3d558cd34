package client

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
)

// A Timesheet is what each validator did in a calendar month of UTC. It follows from the log alone.
type Timesheet struct {
	Month      string    `json:"month" doc:"Like 2027-01."`
	Closed     bool      `json:"closed" doc:"The month has ended, so its figures never change."`
	Since      time.Time `json:"since,omitzero" required:"false" doc:"The first block that it counts. Absent if the month has had none."`
	Validators []Work    `json:"validators" nullable:"false" doc:"The members, and any others who had a seat."`
}

// Work is one validator's month.
type Work struct {
	Index    int    `json:"index"`
	Name     string `json:"name,omitempty"`
	Operator string `json:"operator"`

	Seats    uint64 `json:"seats" doc:"Its votes and its absences. A hearing counts once, however many questions shared it."`
	Votes    uint64 `json:"votes"`
	Dissents uint64 `json:"dissents" doc:"Its votes that were outside the tolerance of the middle one, in hearings that passed."`
	Absences uint64 `json:"absences" doc:"Its seats in those hearings for which it gave no vote in time."`
	Tokens   Tokens `json:"tokens" doc:"Pay by these: its votes, at the middle of what the other validators reported for a vote."`
	Reported Tokens `json:"reported" doc:"What it says that its model spent. That is its own word."`
}

// A DissentList is a validator's latest dissents in a month, newest first.
type DissentList struct {
	Count    uint64    `json:"count" doc:"All of its dissents in the month."`
	Dissents []Dissent `json:"dissents" nullable:"false" doc:"The latest 100."`
}

// A Dissent says where to find a vote that was unlike the middle one.
type Dissent struct {
	At       time.Time `json:"at"`
	Hearing  uint64    `json:"hearing" doc:"Its number, as in a record."`
	Question string    `json:"question,omitempty" doc:"That the hearing was called for. Absent if you may not read it, or it was a watch's check."`
	Contract string    `json:"contract,omitempty"`
}

// Timesheet returns a month, such as "2027-01", or for "" the present one. Over a third
// of the nodes agree on all of one that is closed. An open one's figures are one node's word.
func (c *Client) Timesheet(ctx context.Context, month string) (*Timesheet, error) {
	k := public[Timesheet]("timesheet", "/v1/validators/timesheet?month="+url.QueryEscape(month))
	k.word = func(t *Timesheet) string {
		if t.Closed {
			return inFull(t)
		}
		return "open " + t.Month
	}
	return k.anywhere(ctx, c)
}

// Dissents returns a validator's in a month, as one node reports them.
func (c *Client) Dissents(ctx context.Context, validator int, month string) (*DissentList, error) {
	return get[DissentList]("dissents", fmt.Sprintf("/v1/dissents?validator=%d&month=%s", validator, url.QueryEscape(month))).anywhere(ctx, c)
}

// WriteCSV writes a header, and a row for each validator.
func (t *Timesheet) WriteCSV(to io.Writer) error {
	const header = "month,index,name,operator,seats,votes,dissents,absences,input_tokens,output_tokens,reported_input_tokens,reported_output_tokens"
	rows := [][]string{strings.Split(header, ",")}
	for _, w := range t.Validators {
		row := []string{Inert(t.Month), fmt.Sprint(w.Index), inertAnywhere(w.Name), inertAnywhere(w.Operator)}
		for _, n := range []uint64{w.Seats, w.Votes, w.Dissents, w.Absences, w.Tokens.Input, w.Tokens.Output, w.Reported.Input, w.Reported.Output} {
			row = append(row, fmt.Sprint(n))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(to).WriteAll(rows)
}
