package client

import (
	"strconv"
	"strings"
	"time"
)

// CSVHeader names the columns of [Question.CSV].
const CSVHeader = "id,key,app,contract,template,status,outcome,position,award,paid,asked_at,ended_at,note,reason,answer,args,metadata,owner,input_tokens,output_tokens,currency,policy_metadata"

// CSV returns the question as a row of a spreadsheet.
func (q *Question) CSV() []string {
	position, ended := "", ""
	if q.Position > 0 {
		position = strconv.FormatUint(q.Position, 10)
	}
	if !q.EndedAt.IsZero() {
		ended = q.EndedAt.Format(time.RFC3339Nano)
	}
	return []string{
		q.ID, Inert(q.Key), q.App, q.Contract, q.Template, string(q.Status), string(q.Outcome), position,
		strconv.FormatInt(q.Award, 10), strconv.FormatInt(q.Paid, 10), q.AskedAt.Format(time.RFC3339Nano), ended,
		q.Note, Inert(q.Reason), string(q.Answer), string(q.Args), string(q.Metadata), q.Owner,
		strconv.FormatUint(q.Tokens.Input, 10), strconv.FormatUint(q.Tokens.Output, 10), q.Currency, string(q.PolicyMetadata),
	}
}

// Inert keeps a spreadsheet from running somebody's text as a formula.
func Inert(text string) string {
	if strings.IndexAny(text, "=+-@\t\r") == 0 {
		return "'" + text
	}
	return text
}
