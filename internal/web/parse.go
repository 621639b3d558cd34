package web

import (
	"context"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Parse reads bytes that are in hand.
func Parse(request source.Request, body []byte, contentType string) source.Page {
	text, err := Extract(body, contentType)
	page := source.Page{URL: request.URL, Outcome: source.Read, Text: text}
	if request.Select.Path != "" {
		var s *selector.Selector
		if s, err = selector.Compile(request.Select); err == nil {
			page.Values, err = s.Select(body)
		}
	}
	if err != nil {
		return source.Failed(request.URL, source.Unreadable, err.Error())
	}
	return page
}

// Read fetches a page and parses it. It tries once.
func (f *Fetcher) Read(ctx context.Context, request source.Request) source.Page {
	text, err := f.Fetch(ctx, request.URL)
	if err != nil {
		return source.Failed(request.URL, source.Unreachable, err.Error())
	}
	return source.Page{URL: request.URL, Outcome: source.Read, Text: text}
}
