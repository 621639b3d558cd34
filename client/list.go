package client

import (
	"context"
	"iter"
	"net/url"
	"strconv"
)

// A QuestionList is one page of questions. It is one node's word, and has no proofs.
type QuestionList struct {
	Questions []Question `json:"questions"`
	Next      string     `json:"next,omitempty" doc:"Pass it as cursor to read on, even after a short page. Absent at the end."`
}

// A ContractList is one page of contracts. It is one node's word.
type ContractList struct {
	Contracts []Contract `json:"contracts"`
	Next      string     `json:"next,omitempty" doc:"Pass it as cursor to read on. Absent at the end."`
}

// In a [Filter], these each stand for two statuses.
const (
	AnyOpen  Status = "open"
	AnyEnded Status = "ended"
)

// A Filter picks questions for a list. The zero Filter picks all.
type Filter struct {
	Status   Status
	Disputed bool // only those in dispute now
	Paid     bool // only those that have paid something
	PageSize int  // 100 by default
}

// A ContractFilter picks contracts for a list. The zero value picks all.
type ContractFilter struct {
	Template, Owner string
	Prefix          string // of the id
	PageSize        int
}

// Questions lists open questions and then ended ones, each newest first. One
// that ends during the walk may come twice.
//
// A list is for looking, not for paying: only [Client.Wait], [Client.Get] and
// [Client.Stream] check proofs.
func (c *Client) Questions(ctx context.Context, f Filter) iter.Seq2[Question, error] {
	return f.walk(ctx, c, "/v1/questions")
}

// Claims lists a contract's questions by position, and then those that have
// none. Like [Client.Questions], it checks no proof.
func (c *Client) Claims(ctx context.Context, contract string, f Filter) iter.Seq2[Question, error] {
	return f.walk(ctx, c, "/v1/contracts/"+url.PathEscape(contract)+"/questions")
}

// Contracts lists contracts by id.
func (c *Client) Contracts(ctx context.Context, f ContractFilter) iter.Seq2[Contract, error] {
	query := url.Values{"template": {f.Template}, "owner": {f.Owner}, "prefix": {f.Prefix}}
	return walk(ctx, c, "/v1/contracts", query, f.PageSize, func(p *ContractList) ([]Contract, string) { return p.Contracts, p.Next })
}

func (f Filter) walk(ctx context.Context, c *Client, path string) iter.Seq2[Question, error] {
	query := url.Values{"status": {string(f.Status)}, "disputed": {strconv.FormatBool(f.Disputed)}, "paid": {strconv.FormatBool(f.Paid)}}
	return walk(ctx, c, path, query, f.PageSize, func(p *QuestionList) ([]Question, string) { return p.Questions, p.Next })
}

// walk reads page after page, each from any node. An error is its last word.
func walk[Page, T any](ctx context.Context, c *Client, path string, query url.Values, size int, open func(*Page) ([]T, string)) iter.Seq2[T, error] {
	if size != 0 {
		query.Set("limit", strconv.Itoa(size))
	}
	path += "?" + query.Encode() + "&cursor="
	return func(yield func(T, error) bool) {
		for cursor, first := "", true; first || cursor != ""; first = false {
			page, err := get[Page]("list", path+url.QueryEscape(cursor)).anywhere(ctx, c)
			if err != nil {
				yield(*new(T), err)
				return
			}
			var items []T
			items, cursor = open(page)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
