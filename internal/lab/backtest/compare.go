package backtest

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/book"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// A Version is a template to run a book under.
type Version struct {
	Label    string // names it in errors, and beside another with the same name
	Template *accounts.Template
}

// A Book is a CSV file of policies.
type Book struct {
	Label  string
	File   []byte
	Format book.Format
}

// Compare runs a book under one or two versions.
func (h History) Compare(ctx context.Context, rows Book, versions ...Version) (*Report, error) {
	var results []*Result
	for i, v := range versions {
		own, other := v.Template, versions[len(versions)-1-i].Template
		var result *Result
		b, err := book.Read(rows.File, own.Parsed(), without(rows.Format, other.Parsed(), own.Parsed()))
		if err == nil {
			result, err = h.Run(ctx, own, b)
		}
		if err != nil {
			return nil, fmt.Errorf("under %s, %s: %w", v.Label, rows.Label, err)
		}
		if len(versions) > 1 && own.Name == other.Name {
			result.Version = v.Label
		}
		results = append(results, result)
	}
	return h.Report(results...), nil
}

// without has a book read with no column for the params that only another template has.
func without(format book.Format, other, own *contract.Template) book.Format {
	columns := map[string]string{}
	for _, p := range other.Params() {
		if !slices.ContainsFunc(own.Params(), func(o contract.Param) bool { return o.Name == p.Name }) {
			columns[p.Name] = "ignore"
		}
	}
	maps.Copy(columns, format.Columns)
	format.Columns = columns
	return format
}
