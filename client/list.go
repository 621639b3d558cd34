package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math/big"
	"net/url"
	"strconv"
	"time"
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

// A Filter picks questions for a list. The zero Filter picks all that the client may read.
type Filter struct {
	Contract, Template string
	Owner              string // of the contract, or "*" for any; by default, the client's own and those that it asked
	App                string // that asked
	Key                string // that it was asked under
	Status             Status
	Outcome            Outcome
	Cause              string // for which it is undetermined

	Named    bool // also those on any contract that names the client, which anyone can make
	Disputed bool // only those in dispute now
	Parked   bool
	Paid     bool // only those that have paid something
	ToRetry  bool // only the unresolved claims that have no question under their [RetryKey], by the client or by their asker
	ToRule   bool // only the unresolved claims that await their adjuster's ruling, on any contract that names the client

	// Each span includes its start and leaves out its end.
	AskedAfter, AskedBefore time.Time
	EndedAfter, EndedBefore time.Time
	AppealableBefore        time.Time // only those whose last window ends before then

	PageSize int // 1,000 by default, since each page waits for the log
}

func (f Filter) query() url.Values {
	query := url.Values{}
	for name, text := range map[string]string{
		"contract": f.Contract, "template": f.Template, "owner": f.Owner, "app": f.App, "key": f.Key,
		"status": string(f.Status), "outcome": string(f.Outcome), "cause": f.Cause,
	} {
		if text != "" {
			query.Set(name, text)
		}
	}
	for name, set := range map[string]bool{"named": f.Named, "disputed": f.Disputed, "parked": f.Parked, "paid": f.Paid, "to_retry": f.ToRetry, "to_rule": f.ToRule} {
		if set {
			query.Set(name, "true")
		}
	}
	for name, at := range map[string]time.Time{
		"asked_after": f.AskedAfter, "asked_before": f.AskedBefore, "ended_after": f.EndedAfter, "ended_before": f.EndedBefore,
		"appealable_before": f.AppealableBefore,
	} {
		if !at.IsZero() {
			query.Set(name, at.UTC().Format(time.RFC3339Nano))
		}
	}
	return query
}

// Totals sum up the questions that a filter picks. They are one node's word.
type Totals struct {
	Count        int      `json:"count"`
	Pending      int      `json:"pending"`
	Accepted     int      `json:"accepted"`
	Final        int      `json:"final"`
	Undetermined int      `json:"undetermined"`
	Disputed     int      `json:"disputed"`
	Parked       int      `json:"parked"`
	Awarded      *big.Int `json:"awarded" doc:"The sum of the awards, accepted and final, on policies that have no currency."`
	Paid         *big.Int `json:"paid" doc:"On policies that have no currency."`
	Tokens       Tokens   `json:"tokens" doc:"The sum of what they cost."`

	Currencies map[string]Sums `json:"currencies,omitempty" doc:"The sums on policies that have a currency, by its code."`

	Next string `json:"next,omitempty" doc:"Present if there were too many to count at once. Pass it as cursor, and add what comes back."`
}

// Sums are amounts in one currency.
type Sums struct {
	Awarded *big.Int `json:"awarded"`
	Paid    *big.Int `json:"paid"`
}

// AddSums adds amounts to those in their currency, which may be "".
func (t *Totals) AddSums(currency string, awarded, paid *big.Int) {
	sums, isKnown := t.Currencies[currency]
	if currency == "" {
		sums = Sums{t.Awarded, t.Paid}
	} else if !isKnown {
		if t.Currencies == nil {
			t.Currencies = map[string]Sums{}
		}
		sums = Sums{new(big.Int), new(big.Int)}
		t.Currencies[currency] = sums
	}
	sums.Awarded.Add(sums.Awarded, awarded)
	sums.Paid.Add(sums.Paid, paid)
}

// Totals counts the questions that a filter picks, and adds up what they paid.
func (c *Client) Totals(ctx context.Context, f Filter) (*Totals, error) {
	sum := &Totals{Awarded: new(big.Int), Paid: new(big.Int)}
	whole := func(t *Totals) ([]Totals, string) { return []Totals{*t}, t.Next }
	for t, err := range walk(ctx, c, "/v1/questions/totals", f.query(), 0, whole) {
		if err != nil {
			return nil, err
		}
		all := map[string]Sums{"": {t.Awarded, t.Paid}}
		maps.Copy(all, t.Currencies)
		for currency, sums := range all {
			if sums.Awarded == nil || sums.Paid == nil {
				return nil, errors.New("a node gave totals without their sums")
			}
			sum.AddSums(currency, sums.Awarded, sums.Paid)
		}
		*sum = Totals{
			Count: sum.Count + t.Count, Pending: sum.Pending + t.Pending, Accepted: sum.Accepted + t.Accepted, Final: sum.Final + t.Final,
			Undetermined: sum.Undetermined + t.Undetermined, Disputed: sum.Disputed + t.Disputed, Parked: sum.Parked + t.Parked,
			Awarded: sum.Awarded, Paid: sum.Paid, Currencies: sum.Currencies, Tokens: sum.Tokens.Plus(t.Tokens),
		}
	}
	return sum, nil
}

// A TemplateList is one page of templates, without their sources.
type TemplateList struct {
	Templates []TemplateSummary `json:"templates"`
	Next      string            `json:"next,omitempty" doc:"Pass it as cursor to read on. Absent at the end."`
}

// A TemplateSummary names one version of a template.
type TemplateSummary struct {
	Name   string `json:"name"`
	Owner  string `json:"owner"`
	Digest string `json:"digest" doc:"Of its source."`
}

// An ApplicationList is one page of applications.
type ApplicationList struct {
	Applications []Application `json:"applications"`
	Next         string        `json:"next,omitempty" doc:"Pass it as cursor to read on. Absent at the end."`
}

// Templates lists every version of every template, by name.
func (c *Client) Templates(ctx context.Context) iter.Seq2[TemplateSummary, error] {
	all := walk(ctx, c, "/v1/templates", url.Values{}, 0, func(p *TemplateList) ([]TemplateSummary, string) { return p.Templates, p.Next })
	return eachOnce(all, func(t TemplateSummary) string { return t.Name })
}

// Applications lists all of them for an admin, and for anyone else only itself.
func (c *Client) Applications(ctx context.Context) iter.Seq2[Application, error] {
	all := walk(ctx, c, "/v1/applications", url.Values{}, 0, func(p *ApplicationList) ([]Application, string) { return p.Applications, p.Next })
	return eachOnce(all, func(a Application) string { return a.Name })
}

// A ContractFilter picks contracts for a list. The zero value picks all.
type ContractFilter struct {
	Template, Owner string
	Prefix          string // of the id
	PageSize        int
}

// Questions lists open questions and then ended ones, each newest first. One
// that ends during the walk may come once open and again ended.
//
// Over a third of the nodes bear out each status, but the rest is one node's word. A list is
// for looking, not for paying: only [Client.Wait], [Client.Get] and [Client.Stream] check proofs.
func (c *Client) Questions(ctx context.Context, f Filter) iter.Seq2[Question, error] {
	return f.walk(ctx, c, "/v1/questions", f.Contract)
}

// Claims lists a contract's questions by position, and then those that have
// none. Like [Client.Questions], it checks no proof.
func (c *Client) Claims(ctx context.Context, contract string, f Filter) iter.Seq2[Question, error] {
	return f.walk(ctx, c, "/v1/contracts/"+url.PathEscape(contract)+"/questions", contract)
}

// Contracts lists contracts by id.
func (c *Client) Contracts(ctx context.Context, f ContractFilter) iter.Seq2[Contract, error] {
	query := url.Values{"template": {f.Template}, "owner": {f.Owner}, "prefix": {f.Prefix}}
	all := walk(ctx, c, "/v1/contracts", query, cmp.Or(f.PageSize, maxPage), func(p *ContractList) ([]Contract, string) { return p.Contracts, p.Next })
	return eachOnce(all, func(contract Contract) string { return contract.ID })
}

func (f Filter) walk(ctx context.Context, c *Client, path, contract string) iter.Seq2[Question, error] {
	scope := f.query()
	scope.Set("contract", contract)
	read := func(ctx context.Context, k *call[QuestionList]) (*QuestionList, error) {
		return c.witnessedPage(ctx, k, scope)
	}
	all := walkBy(ctx, read, path, f.query(), cmp.Or(f.PageSize, maxPage), func(p *QuestionList) ([]Question, string) { return p.Questions, p.Next })
	return eachOnce(all, func(q Question) string { return q.ID + strconv.FormatBool(q.Status.Ended()) })
}

// eachOnce drops the items whose name has come before. A liar's cursor can rewind a
// list, and a question that was read again, and had ended, may be on a later page too.
func eachOnce[T any](all iter.Seq2[T, error], name func(T) string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		seen := map[string]bool{}
		for item, err := range all {
			if (err != nil || !seen[name(item)]) && !yield(item, err) {
				return
			}
			seen[name(item)] = true
		}
	}
}

// walk reads page after page, each from any node. An error is its last word.
func walk[Page, T any](ctx context.Context, c *Client, path string, query url.Values, size int, open func(*Page) ([]T, string)) iter.Seq2[T, error] {
	return walkBy(ctx, func(ctx context.Context, k *call[Page]) (*Page, error) { return k.anywhere(ctx, c) }, path, query, size, open)
}

func walkBy[Page, T any](ctx context.Context, read func(context.Context, *call[Page]) (*Page, error), path string, query url.Values, size int, open func(*Page) ([]T, string)) iter.Seq2[T, error] {
	if size != 0 {
		query.Set("limit", strconv.Itoa(size))
	}
	path += "?" + query.Encode() + "&cursor="
	return func(yield func(T, error) bool) {
		for cursor, first := "", true; first || cursor != ""; first = false {
			page, err := read(ctx, get[Page]("list", path+url.QueryEscape(cursor)))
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
