package view

import (
	"encoding/json"
	"fmt"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Quotes returns the passages behind the final answer of a one-off question, and nil for any other. Validators seal them with its result.
func Quotes(q *certificate.Question, c *contract.Case) (quotes []record.Quote) {
	if !record.IsOneOff(q.Contract) || q.Status != certificate.Final {
		return nil
	}
	brief, _ := c.Brief() // It has been heard.
	outcome := q.Outcome()
	for _, e := range evidence(outcome, outcome.Author(), brief.Sources) {
		if e.Passage != "" {
			quotes = append(quotes, record.Quote{URL: e.URL, Passage: e.Passage})
		}
	}
	return quotes
}

// oneOffVerdict is the summary of an answer that pays nobody.
func oneOffVerdict(r *client.Record, answer json.RawMessage) string {
	var found struct{ Value json.RawMessage }
	_ = json.Unmarshal(answer, &found) // It has been counted.
	if r.Status != client.Final {
		return fmt.Sprintf("The answer is %s so far", found.Value)
	}
	return fmt.Sprintf("The answer is %s", found.Value)
}
