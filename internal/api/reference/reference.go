// Package reference shows an OpenAPI document as one page that people can read.
// It has no script, and loads nothing from elsewhere.
package reference

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
)

var (
	//go:embed page.html
	layout string
	//go:embed style.css
	style []byte
)

// Mount serves the page at /docs.
func Mount(mux *http.ServeMux, doc *huma.OpenAPI) {
	page := sync.OnceValue(func() []byte { return render(doc) })
	mux.HandleFunc("GET /docs", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; img-src 'self'; base-uri 'none'; frame-ancestors 'none'")
		_, _ = w.Write(page())
	})
	mux.HandleFunc("GET /docs.css", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/css; charset=utf-8")
		_, _ = w.Write(style)
	})
}

// A row is a parameter, a field or a reply.
type row struct {
	Name, Note, About string
	Schema            *huma.Schema
}

func render(doc *huma.OpenAPI) []byte {
	page := template.Must(template.New("").Funcs(template.FuncMap{
		"prose": prose, "kind": kind, "parameters": parameters, "fields": fields,
		"operations": func(tag string) []*huma.Operation { return operations(doc, tag) },
		"replies":    func(op *huma.Operation) []row { return replies(doc, op) },
		"body": func(op *huma.Operation) []row {
			if op.RequestBody == nil {
				return nil
			}
			return fields(doc.Components.Schemas.SchemaFromRef(op.RequestBody.Content["application/json"].Schema.Ref))
		},
	}).Parse(layout))
	var out bytes.Buffer
	if err := page.Execute(&out, doc); err != nil {
		panic(fmt.Sprintf("reference: our own document must render: %v", err))
	}
	return out.Bytes()
}

// operations returns those with a tag, in the order of the place in their metadata.
func operations(doc *huma.OpenAPI, tag string) (found []*huma.Operation) {
	for _, item := range slices.AppendSeq(slices.Collect(maps.Values(doc.Paths)), maps.Values(doc.Webhooks)) {
		for _, op := range []*huma.Operation{item.Get, item.Post, item.Put, item.Patch, item.Delete} {
			if op != nil && slices.Contains(op.Tags, tag) {
				found = append(found, op)
			}
		}
	}
	place := func(op *huma.Operation) int { n, _ := op.Metadata["place"].(int); return n }
	slices.SortFunc(found, func(a, b *huma.Operation) int { return cmp.Compare(place(a), place(b)) })
	return found
}

func parameters(op *huma.Operation) (rows []row) {
	for _, p := range op.Parameters {
		note := p.In
		if p.Required {
			note += ", required"
		}
		rows = append(rows, row{p.Name, note, p.Description, p.Schema})
	}
	return rows
}

// fields puts the required first, in the order that they are declared.
func fields(s *huma.Schema) (rows []row) {
	if s == nil {
		return nil
	}
	for _, name := range s.Required {
		rows = append(rows, row{name, "", s.Properties[name].Description, s.Properties[name]})
	}
	for _, name := range slices.Sorted(maps.Keys(s.Properties)) {
		if !slices.Contains(s.Required, name) {
			rows = append(rows, row{name, "optional", s.Properties[name].Description, s.Properties[name]})
		}
	}
	return rows
}

func replies(doc *huma.OpenAPI, op *huma.Operation) (rows []row) {
	for _, status := range slices.Sorted(maps.Keys(op.Responses)) {
		reply := op.Responses[status]
		if reply.Ref != "" {
			reply = doc.Components.Responses[path.Base(reply.Ref)]
		}
		r := row{Name: status, About: reply.Description}
		if types := slices.Sorted(maps.Keys(reply.Content)); len(types) > 0 {
			r.Schema = reply.Content[types[0]].Schema
		}
		rows = append(rows, r)
	}
	return rows
}

// kind names a schema's type, with a link if it is one of the document's own.
func kind(s *huma.Schema) template.HTML {
	switch {
	case s == nil:
		return ""
	case s.Ref != "":
		name := template.HTMLEscapeString(path.Base(s.Ref))
		return template.HTML(`<a href="#type-` + name + `">` + name + `</a>`)
	case s.Items != nil:
		return "list of " + kind(s.Items)
	case len(s.Enum) > 0:
		return template.HTML(template.HTMLEscapeString(strings.ReplaceAll(strings.Trim(fmt.Sprint(s.Enum), "[]"), " ", " | ")))
	case s.Format == "date-time":
		return "time"
	}
	return template.HTML(template.HTMLEscapeString(cmp.Or(s.ContentEncoding, s.Type, "JSON")))
}

var quoted = regexp.MustCompile("`([^`]+)`")

// prose shows the little Markdown that descriptions use: paragraphs, and code.
func prose(text string) template.HTML {
	if text == "" {
		return ""
	}
	escaped := quoted.ReplaceAllString(template.HTMLEscapeString(text), "<code>$1</code>")
	return template.HTML("<p>" + strings.ReplaceAll(escaped, "\n\n", "</p><p>") + "</p>")
}
