package cli

import (
	"cmp"
	"fmt"
	"iter"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// table prints items in columns, or as one JSON object a line.
func table[T any](p printer, items iter.Seq2[T, error], header []string, row func(T) []any) error {
	columns := tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	defer columns.Flush()
	if !p.json {
		fmt.Fprintln(columns, strings.Join(header, "\t"))
	}
	for item, err := range items {
		if err == nil {
			err = p.print(item, func() { fmt.Fprintln(columns, cells(row(item))) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func cells(values []any) string {
	texts := make([]string, len(values))
	for i, value := range values {
		var text strings.Builder
		if at, isTime := value.(time.Time); !isTime {
			explain.Printf(&text, "%v", value) // It may quote a node.
		} else if !at.IsZero() {
			text.WriteString(at.UTC().Format(time.RFC3339))
		}
		texts[i] = cmp.Or(strings.TrimSpace(text.String()), "-")
	}
	return strings.Join(texts, "\t")
}

func each[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// atMost ends a list after so many items, or never if that is 0.
func atMost[T any](limit int, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		count := 0
		for item, err := range items {
			count++
			if !yield(item, err) || count == limit {
				return
			}
		}
	}
}
