package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"math/big"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
)

const (
	reportPage  = 5000
	reportBytes = 8 << 20
	metBytes    = 64 // to remember one open question
)

func (s *server) routeLists(api huma.API) {
	page := api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.QuestionList](), true, "")
	list := func(id, path, summary string) huma.Operation {
		return huma.Operation{OperationID: id, Method: http.MethodGet, Path: path, Summary: summary, Responses: jsonOrCSV("A page, or with format=csv the whole list.", page)}
	}
	huma.Register(api, list("list-questions", "/v1/questions", "List open questions and then ended ones, newest first"), s.questions)
	huma.Register(api, list("list-claims", "/v1/contracts/{id}/questions", "List a contract's questions by position"), s.claims)
	api.OpenAPI().Components.Schemas.RegisterTypeAlias(reflect.TypeFor[big.Int](), reflect.TypeFor[anyInteger]())
	get(api, "total-questions", "/v1/questions/totals", "Count questions, and add up what they paid", s.totals)
}

// anyInteger documents a number that has no bound.
type anyInteger big.Int

func (anyInteger) Schema(huma.Registry) *huma.Schema { return &huma.Schema{Type: huma.TypeInteger} }

// A ListQuery is the query of a list of questions.
type ListQuery struct {
	Paging
	Filter
	Format string `query:"format" enum:"json,csv" default:"json" doc:"csv gives every page as one file."`
}

type questionsInput struct {
	ListQuery
	Contract string `query:"contract" maxLength:"128" doc:"Only this contract's."`
}

func (s *server) questions(ctx context.Context, in *questionsInput) (*huma.StreamResponse, error) {
	l, err := s.newestFirst(ctx, in.Filter, in.Contract)
	if err != nil {
		return nil, err
	}
	return s.list(ctx, l, in.ListQuery)
}

type claimsInput struct {
	ListQuery
	Contract string `path:"id" maxLength:"128" example:"kessa-port" doc:"The contract."`
}

func (s *server) claims(ctx context.Context, in *claimsInput) (*huma.StreamResponse, error) {
	l, err := s.byPosition(ctx, in.Filter, in.Contract)
	if err != nil {
		return nil, err
	}
	return s.list(ctx, l, in.ListQuery)
}

func (s *server) list(ctx context.Context, l *listing, in ListQuery) (*huma.StreamResponse, error) {
	if in.Format == "csv" {
		return s.sheet(ctx, &walk{listing: l, cursor: in.Cursor}), nil
	}
	page, err := s.page(ctx, l, in.Cursor, in.Limit, maxPageBytes)
	return asJSON(page), err
}

func jsonOrCSV(description string, schema *huma.Schema) map[string]*huma.Response {
	content := map[string]*huma.MediaType{"application/json": {Schema: schema}, "text/csv": {Schema: &huma.Schema{Type: huma.TypeString}}}
	return map[string]*huma.Response{"200": {Description: description, Content: content}}
}

func asJSON(body any) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "application/json")
		encoder := json.NewEncoder(ctx.BodyWriter())
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(body) // The client has gone, if anything.
	}}
}

// A walk goes through a list page by page, and meets each question once.
type walk struct {
	*listing
	cursor  string
	size    int             // of a page, if that is not the usual one
	open    map[string]bool // those that it met open, and may meet again ended
	release []func()        // of the memory that those take
}

// next returns the questions on the next page. The cursor is empty after the last.
func (s *server) next(ctx context.Context, w *walk) (questions []client.Question, err error) {
	page, err := s.page(ctx, w.listing, w.cursor, cmp.Or(w.size, reportPage), reportBytes)
	if err != nil {
		return nil, err
	}
	if w.open == nil {
		w.open = map[string]bool{}
	}
	before := len(w.open)
	for _, q := range page.Questions {
		if !w.open[q.ID] {
			questions = append(questions, q)
		}
		if !q.Status.Ended() {
			w.open[q.ID] = true
		}
	}
	release, refusal := visitOf(ctx).hold(metBytes * (len(w.open) - before))
	if refusal != nil {
		return nil, refusal
	}
	w.cursor, w.release = page.Next, append(w.release, release)
	return questions, nil
}

func (w *walk) end() {
	for _, release := range w.release {
		release()
	}
}

// sheet sends a whole list as CSV. If it cannot finish, it breaks the connection,
// so that part of a day's payouts never looks like all of them.
func (s *server) sheet(ctx context.Context, w *walk) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(huma.Context) {
		defer w.end()
		out := visitOf(ctx)
		out.Header().Set("Content-Type", "text/csv; charset=utf-8")
		out.Header().Set("Content-Disposition", `attachment; filename="questions.csv"`)
		for header := client.CSVHeader + "\n"; header != "" || w.cursor != ""; header = "" {
			questions, err := s.next(ctx, w)
			if err != nil {
				_ = out.withhold(asProblem(err))
				return
			}
			text := bytes.NewBufferString(header)
			rows := csv.NewWriter(text)
			for i := range questions {
				_ = rows.Write(questions[i].CSV()) // A buffer takes everything.
				if questions[i].Status == client.Accepted {
					showsUnsealed(ctx)
				}
			}
			rows.Flush()
			_ = http.NewResponseController(out).SetWriteDeadline(time.Now().Add(readerLate))
			if _, err := out.Write(text.Bytes()); err != nil {
				return
			}
		}
	}}
}
