package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func init() { register(groupUse, readCommand) }

func readCommand() *cobra.Command {
	var request source.Request
	var jsonPath, csvPath, xPath string
	cmd := &cobra.Command{
		Use:   "read FILE_OR_URL...",
		Short: "Show what a validator would make of a page",
		Long: `Read prints what a model would be shown of each page, in order. With --json it
prints one object a line. A page that cannot be read says why, and the others are
still read; the exit code is 1 only if none could be.`,
		Example: `  tallyhall read https://news.example/2027/port-closed
  tallyhall read --list https://news.example/feed.xml
  tallyhall read --json --jsonpath '$.features[*].properties.mag' week.json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, pages []string) error {
			for format, path := range map[selector.Format]string{selector.JSON: jsonPath, selector.CSV: csvPath, selector.XML: xPath} {
				if path == "" {
					continue
				}
				request.Select.Format, request.Select.Path = format, path
				if _, err := selector.Compile(request.Select); err != nil {
					return misused(cmd, err)
				}
			}
			if request.Select.Path == "" && request.Select != (selector.Spec{}) {
				return misused(cmd, errors.New("the flags for data need --jsonpath, --csvpath or --xpath"))
			}
			if err := request.Check(); err != nil {
				return misused(cmd, err)
			}
			return readPages(cmd, request, pages)
		},
	}
	jsonFlag(cmd)
	cmd.Flags().BoolVar(&request.List, "list", false, "show the entries of a feed, a sitemap or an index")
	cmd.Flags().StringVar(&jsonPath, "jsonpath", "", "keep what this JSONPath selects from JSON")
	cmd.Flags().StringVar(&csvPath, "csvpath", "", "keep what this JSONPath selects from the rows of CSV")
	cmd.Flags().StringVar(&xPath, "xpath", "", "keep what this XPath selects from XML")
	for _, key := range source.Keys {
		cmd.Flags().Func(strings.ReplaceAll(key.Name, ".", "-"), key.About, func(text string) error { return key.Set(&request, text) })
	}
	cmd.MarkFlagsMutuallyExclusive("list", "jsonpath", "csvpath", "xpath")
	return cmd
}

func readPages(cmd *cobra.Command, request source.Request, pages []string) error {
	// The person at the keyboard chose these addresses, so they may be private.
	fetcher, err := web.New(web.Config{AllowPrivate: true, Proxy: cmp.Or(os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))})
	if err != nil {
		return err
	}
	defer fetcher.Close()
	out, anyRead := printerOf(cmd), false
	for _, name := range pages {
		request.URL = name
		page := readPage(cmd.Context(), fetcher, request)
		anyRead = anyRead || page.Outcome == source.Read
		for i, value := range page.Values {
			page.Values[i] = request.Select.Plain(value)
		}
		shown := readingOf(name, page)
		if err := out.print(shown, func() { shown.print(out.out) }); err != nil {
			return err
		}
	}
	if !anyRead {
		return errors.New("nothing could be read")
	}
	return nil
}

var typeOfFile = map[string]string{
	".html": "text/html", ".htm": "text/html", ".xhtml": "application/xhtml+xml", ".json": "application/json", ".geojson": "application/json",
	".xml": "text/xml", ".rss": "text/xml", ".atom": "text/xml", ".csv": "text/csv", ".txt": "text/plain",
	".jsonl": "application/jsonl", ".ndjson": "application/x-ndjson",
}

func readPage(ctx context.Context, fetcher *web.Fetcher, request source.Request) source.Page {
	name := request.URL
	if strings.HasPrefix(name, "http://") || strings.HasPrefix(name, "https://") {
		page := fetcher.Read(ctx, request)
		if wait := time.Until(page.RetryAt); page.Reason == source.AskedToWait && wait < 5*time.Second {
			time.Sleep(wait)
			return fetcher.Read(ctx, request)
		}
		return page
	}
	file, err := os.Open(name)
	if err != nil {
		return source.Failed(name, source.Unreadable, err.Error())
	}
	defer file.Close()
	body, err := io.ReadAll(io.LimitReader(file, bound.MaxData+1))
	if err != nil {
		return source.Failed(name, source.Unreadable, err.Error())
	}
	request.URL = "http://file.invalid/saved" // for its relative links. It is no front page, whose next would be /page/2/
	page := web.Parse(request, body, typeOfFile[strings.ToLower(filepath.Ext(strings.TrimSuffix(name, ".gz")))])
	page.URL = ""
	return page
}

// A reading is a page as the read command prints it.
type reading struct {
	Source       string       `json:"source"`
	URL          string       `json:"url,omitempty"` // after redirects
	Outcome      string       `json:"outcome"`
	Headline     string       `json:"headline,omitempty"`
	Text         string       `json:"text"`
	Rest         string       `json:"rest,omitempty"`          // a line of it to a line
	SuggestedOwn string       `json:"suggested_own,omitempty"` // if the page is mostly rest
	Published    *string      `json:"published"`               // the day, where the page was written
	PublishedAt  time.Time    `json:"published_at,omitzero"`
	ModifiedAt   time.Time    `json:"modified_at,omitzero"`
	Cut          bool         `json:"cut"`
	Unread       string       `json:"unread,omitempty"` // why it is cut
	Values       []any        `json:"values,omitzero"`
	Entries      []listedPage `json:"entries,omitempty"`
	Indexes      []listedPage `json:"indexes,omitempty"`
	Error        string       `json:"error,omitempty"`
}

type listedPage struct {
	URL     string    `json:"url"`
	Title   string    `json:"title,omitempty"`
	Summary string    `json:"summary,omitempty"`
	Date    time.Time `json:"date,omitzero"`
}

func readingOf(name string, page source.Page) reading {
	r := reading{
		Source: name, URL: page.URL, Outcome: page.Outcome.String(), Headline: page.Headline, Text: page.Text,
		SuggestedOwn: page.SuggestedOwn, PublishedAt: page.Stated.From.At, Cut: page.Cut, Unread: page.Unread, Values: page.Values,
	}
	if page.Stated.IsStated() {
		r.Published = new(r.PublishedAt.Format(time.DateOnly))
	}
	if changed := page.Stated.To.At; !changed.Equal(r.PublishedAt) {
		r.ModifiedAt = changed
	}
	var rest []string
	for _, l := range page.RestLines {
		rest = append(rest, l.Text)
	}
	r.Rest = strings.Join(rest, "\n")
	for _, e := range page.Entries {
		r.Entries = append(r.Entries, listedPage{e.URL, e.Title, e.Summary, e.Date})
	}
	for _, e := range page.Indexes {
		r.Indexes = append(r.Indexes, listedPage{e.URL, e.Title, e.Summary, e.Date})
	}
	if err := page.Err(); err != nil {
		r.Error = err.Error()
	}
	return r
}

func (r reading) print(out io.Writer) {
	notes := []string{cmp.Or(r.URL, r.Source)}
	if r.Published != nil {
		notes = append(notes, "published "+*r.Published)
	}
	if r.Cut {
		notes = append(notes, strings.TrimSuffix("cut short: "+r.Unread, ": "))
	}
	explain.Printf(out, "== %s", strings.Join(notes, ", "))
	text := cmp.Or(r.Error, r.Text)
	if r.Rest != "" {
		text += "\n-- the rest, which may only object:\n" + r.Rest
	}
	if r.SuggestedOwn != "" {
		text += fmt.Sprintf("\n-- The page is unclear, since it is mostly rest. If that is the publisher's text, declare own: %q", r.SuggestedOwn)
	}
	for line := range strings.Lines(text) {
		explain.Printf(out, "%s", strings.TrimSuffix(line, "\n"))
	}
	for _, e := range append(r.Entries, r.Indexes...) {
		day := "undated"
		if !e.Date.IsZero() {
			day = e.Date.Format(time.DateOnly)
		}
		explain.Printf(out, "%-10s  %s  %s", day, e.URL, e.Title)
	}
	fmt.Fprintln(out)
}
