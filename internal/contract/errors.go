package contract

import (
	"errors"
	"fmt"
)

// An Error says what is wrong with a template or a document, and how to mend it.
type Error struct {
	Line    int    // in the template; 0 if the fault is elsewhere
	Field   string // a path, such as "params.tiers[2].payout"
	Problem string
	Fix     string
}

func (e *Error) Error() string {
	s := e.Problem
	if e.Field != "" {
		s = e.Field + ": " + s
	}
	if e.Line > 0 {
		s = fmt.Sprintf("line %d: %s", e.Line, s)
	}
	if e.Fix != "" {
		s += "; " + e.Fix
	}
	return s
}

// Errors lists the separate faults in an error that this package returned.
func Errors(err error) []*Error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var all []*Error
		for _, err := range joined.Unwrap() {
			all = append(all, Errors(err)...)
		}
		return all
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return []*Error{e}
	}
	return nil
}

func tooLarge(field string, limit int) *Error {
	return &Error{Field: field, Problem: "is too large", Fix: fmt.Sprintf("keep it within %d bytes", limit)}
}

// quote shows outside text in a message, cut short and in plain ASCII.
func quote(s string) string { return fmt.Sprintf("%+.40q", s) }
