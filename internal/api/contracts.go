package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	openBytes            = 1 << 10 // what a page counts for each open question that it had to read
	maxDocketShown       = 100
	promisedUndetermined = 1e-6
)

type publishInput struct {
	Credentials
	Body struct {
		Source string `json:"source" doc:"The template, as YAML."`
	}
}

func (s *server) publish(ctx context.Context, in *publishInput) (*client.Template, error) {
	r := &record.Request{Kind: record.Publish, Body: []byte(in.Body.Source)}
	if err := s.authenticate(ctx, in.Credentials, r); err != nil {
		return nil, err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	parsed, err := contract.Parse(r.Body)
	done()
	if err != nil {
		return nil, unsound(err)
	}
	receipt, err := s.submit(ctx, r)
	if err != nil {
		return nil, err
	}
	template, err := s.showTemplate(parsed.Ref())
	if err != nil {
		return nil, err
	}
	template.Receipt = receipt
	return template, nil
}

type templateInput struct {
	Name string `path:"name" maxLength:"128" example:"port_closure" doc:"NAME for the first version, or NAME@VERSION."`
}

func (s *server) template(ctx context.Context, in *templateInput) (*client.Template, error) {
	if err := s.sync(ctx); err != nil {
		return nil, err
	}
	return s.showTemplate(in.Name)
}

func (s *server) showTemplate(name string) (*client.Template, error) {
	var t *accounts.Template // It never changes.
	var versions []*accounts.Template
	var retired bool
	s.backend.Read(func(h *hall.Hall) {
		if t = h.Books().Published(name); t != nil {
			versions, retired = h.Books().Versions(t.Parsed().Name), h.Books().Retired[t.Name]
		}
	})
	if t == nil {
		return nil, refuse(http.StatusNotFound, "path.name", "no template is named %q; publish it first", name)
	}
	shown := &client.Template{Name: t.Name, Owner: t.Owner, Source: string(t.Source), Risk: t.Parsed().Risk, Retired: retired}
	shown.About, shown.TakesLinks = t.Parsed().About, t.Parsed().TakesLinks()
	for _, arg := range t.Parsed().Args() {
		shown.Args = append(shown.Args, client.Arg(arg))
	}
	for _, field := range t.Parsed().AnswerForm() {
		shown.Answer = append(shown.Answer, client.Arg(field))
	}
	shown.Reach, shown.Capacity = s.reach(shown.Risk, t.Parsed().TwoThirds), s.capacity()
	if reach := shown.Reach; reach.FalsePayout > shown.Risk || reach.Undetermined > promisedUndetermined {
		const tooSmall = "a network of %d validators is too small for all that is promised: if a third lie, a false payout passes with a " +
			"chance of %.2g, where this template asks for %g, and a clear claim ends undetermined with a chance of %.2g"
		shown.Warnings = append(shown.Warnings, fmt.Sprintf(tooSmall, s.backend.Epoch().Size(), reach.FalsePayout, shown.Risk, reach.Undetermined))
	}
	for _, version := range versions {
		shown.Versions = append(shown.Versions, version.Name)
	}
	for _, warning := range contract.Lint(t.Parsed()) {
		shown.Warnings = append(shown.Warnings, warning.String())
	}
	return shown, nil
}

func (s *server) templates(ctx context.Context, in *Paging) (*client.TemplateList, error) {
	if err := s.sync(ctx); err != nil {
		return nil, err
	}
	var all []*accounts.Template
	s.backend.Read(func(h *hall.Hall) { all = slices.Clone(h.Books().Templates()) })
	slices.SortFunc(all, func(a, b *accounts.Template) int { return strings.Compare(a.Name, b.Name) })
	all, next := pageOf(all, *in, func(t *accounts.Template) string { return t.Name })
	page := &client.TemplateList{Templates: []client.TemplateSummary{}, Next: next}
	for _, t := range all {
		page.Templates = append(page.Templates, client.TemplateSummary{Name: t.Name, Owner: t.Owner, Digest: record.TemplateDigest(t.Source).String()})
	}
	return page, nil
}

type createOneInput struct {
	Credentials
	Body struct {
		Template string `json:"template"`
		client.Policy
	}
}

func (s *server) createOne(ctx context.Context, in *createOneInput) (*client.Acknowledgement, error) {
	list, err := json.Marshal([]client.Policy{in.Body.Policy})
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "body.params", "%v", err)
	}
	return s.acknowledge(ctx, in.Credentials, &record.Request{Kind: record.Create, Subject: in.Body.Template, Body: list})
}

// A policyList is documented and checked as a list of policies, but keeps the
// bytes that the application signed.
type policyList struct{ json.RawMessage }

func (policyList) Schema(registry huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeArray, Items: registry.Schema(reflect.TypeFor[client.Policy](), true, "")}
}

type createManyInput struct {
	Credentials
	Template string `path:"name" maxLength:"128" example:"port_closure" doc:"The template."`
	Body     struct {
		Contracts policyList `json:"contracts" doc:"Up to 256 KiB of them."`
	}
}

func (s *server) createMany(ctx context.Context, in *createManyInput) (*client.Acknowledgement, error) {
	list := compact(in.Body.Contracts.RawMessage)
	return s.acknowledge(ctx, in.Credentials, &record.Request{Kind: record.Create, Subject: in.Template, Body: list})
}

type contractInput struct {
	ID string `path:"id" maxLength:"128" example:"kessa-port" doc:"The contract."`
}

func (s *server) contract(ctx context.Context, in *contractInput) (shown *client.Contract, err error) {
	err = s.readContract(ctx, in.ID, func(h *hall.Hall, c *accounts.Contract) { shown = showContract(h, c) })
	return shown, err
}

func showContract(h *hall.Hall, c *accounts.Contract) *client.Contract {
	current, _ := c.RevisionFrom(h.Books().Template(c.Template), h.Books().Now.Unix)
	shown := &client.Contract{
		ID: c.ID, Template: c.Template, Owner: c.Owner, Params: c.Params(current), State: h.Books().ShownState(c, current),
		Askers: c.Askers, Appellants: c.Appellants, Adjuster: c.Adjuster, Positions: c.Positions, Docket: []string{},
	}
	if left, limited := h.Books().CoverLeft(c, current); limited {
		shown.CoverLeft = &left
	}
	shown.Currency, shown.Metadata = c.Label.Parts()
	showLife(shown, h.Books(), c)
	for q := range h.OnDocket(c.ID) {
		if len(shown.Docket) == maxDocketShown {
			break
		}
		shown.Docket = append(shown.Docket, q.ID.String())
	}
	return shown
}

type contractsInput struct {
	Paging
	Template string `query:"template" maxLength:"128" doc:"Only those made from this."`
	Owner    string `query:"owner" maxLength:"128" doc:"Only those that this application made, or * for all that you may read. Without it, you get those that you made or hold."`
	Prefix   string `query:"prefix" maxLength:"128" doc:"Of the id."`
	Contains string `query:"contains" maxLength:"128" doc:"Only those whose id has this in it, whatever the case, spaces and punctuation. Unlike prefix, it may have to visit every id."`
}

func (s *server) contracts(ctx context.Context, in *contractsInput) (*client.ContractList, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	} else if err := s.sync(ctx); err != nil {
		return nil, err
	}
	page := &client.ContractList{Contracts: []client.Contract{}}
	size, owner, contains := 0, who.focus(in.Owner, ""), containing(in.Contains)
	err = s.eachContract(ctx, who.contractsOf(owner), max(in.Cursor, in.Prefix), func(h *hall.Hall, id string, read func() *accounts.Contract) bool {
		if !strings.HasPrefix(id, in.Prefix) {
			return false
		} else if !contains(id) {
			return true
		}
		c := read()
		if id == in.Cursor || !matches(contract.CanonicalRef(in.Template), c.Template) || !matches(owner, c.Owner) || !who.lists(c) {
			return true
		}
		if n := len(page.Contracts); n == in.Limit || size > maxPageBytes {
			page.Next = page.Contracts[n-1].ID
			return false
		}
		shown := showContract(h, c)
		page.Contracts = append(page.Contracts, *shown)
		past, _ := json.Marshal([]any{shown.Editions, shown.Lapses, shown.Proposed, shown.Watch}) // or else the page fails too
		size += len(past) + len(c.Label) + len(shown.Params) + len(shown.State) + record.MaxName*(len(c.Askers)+len(c.Appellants)) + openBytes*len(shown.Docket)
		return true
	})
	return page, err
}
