package client

import (
	"regexp"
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
		q.ID, inertAnywhere(q.Key), q.App, Inert(q.Contract), Inert(q.Template), string(q.Status), string(q.Outcome), position,
		strconv.FormatInt(q.Award, 10), strconv.FormatInt(q.Paid, 10), q.AskedAt.Format(time.RFC3339Nano), ended,
		q.Note, inertAnywhere(q.Reason), inertJSON(q.Answer), inertJSON(q.Args), inertJSON(q.Metadata), q.Owner,
		strconv.FormatUint(q.Tokens.Input, 10), strconv.FormatUint(q.Tokens.Output, 10), q.Currency, inertJSON(q.PolicyMetadata),
	}
}

// Inert keeps a spreadsheet from running somebody's text as a formula.
func Inert(text string) string {
	if strings.IndexAny(text, "=+-@\t\r") == 0 {
		return "'" + text
	}
	return text
}

// Where the decimal mark is a comma, a spreadsheet parts cells at semicolons, and takes no notice of a quote in the middle of
// a cell. So a new cell may begin after any semicolon or line break in a text.
var innerFormula = regexp.MustCompile(`[;\t\r\n][;\s"]*[=+\-@]`)

// inertAnywhere is [Inert] for such a spreadsheet too.
func inertAnywhere(text string) string {
	return Inert(innerFormula.ReplaceAllStringFunc(text, func(found string) string {
		sign := len(found) - 1
		return found[:sign] + "'" + found[sign:]
	}))
}

// inertJSON escapes such a semicolon instead, so the value stays the same.
func inertJSON(value []byte) string {
	return innerFormula.ReplaceAllStringFunc(string(value), func(found string) string { return strings.ReplaceAll(found, ";", `\u003b`) })
}
