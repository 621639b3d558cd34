package client

import (
	"errors"
	"fmt"
	"strings"
)

// A Problem is a node's refusal, as an RFC 9457 document.
type Problem struct {
	Type   string  `json:"type,omitempty"`
	Title  string  `json:"title"`
	Status int     `json:"status"`
	Detail string  `json:"detail,omitempty"`
	Errors []Fault `json:"errors,omitempty"`
}

// A Fault is one thing wrong with a request.
type Fault struct {
	Location string `json:"location,omitempty" doc:"The field at fault."`
	Line     int    `json:"line,omitempty" doc:"In a template."`
	Message  string `json:"message" doc:"The problem and its fix."`
}

func (p *Problem) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d %s: %s", p.Status, p.Title, p.Detail)
	for _, fault := range p.Errors {
		if !strings.Contains(p.Detail, fault.Message) {
			fmt.Fprintf(&text, "\n  %s: %s", fault.Location, fault.Message)
		}
	}
	return text.String()
}

// StatusCode returns the HTTP status of the [Problem] in err, or 0.
func StatusCode(err error) int {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Status
	}
	return 0
}
