package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/book"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// maxImportBody has room for the largest file in base64.
const maxImportBody = client.MaxImportBytes/3*4 + slack

func (s *server) routeImports(api huma.API) {
	huma.Register(api, huma.Operation{
		OperationID: "import-contracts", Method: http.MethodPost, Path: "/v1/templates/{name}/imports",
		Summary: "Make a contract of each row of a CSV file", MaxBodyBytes: maxImportBody, Security: writers,
	}, replying(s.importBook))
}

func isImport(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/imports") }

type importInput struct {
	Credentials
	Template string `path:"name" maxLength:"128" example:"port_closure" doc:"The template."`
	Body     client.Import
}

func (s *server) importBook(ctx context.Context, in *importInput) (*client.ImportReport, error) {
	who, err := s.checker(ctx)
	if err != nil {
		return nil, err
	}
	if !in.Body.DryRun && in.Signature != "" {
		return nil, refuse(http.StatusForbidden, "body.dry_run", "without a token, a node cannot sign for you; ask for a dry run, and create the contracts that it returns")
	}
	b, err := s.readBook(ctx, in)
	if err != nil {
		return nil, err
	}
	lots, checked := lotsOf(b.Policies), 0
	for _, lot := range lots {
		found, err := s.checkLot(ctx, who, in.Template, lot)
		if err != nil {
			return nil, err
		}
		for _, r := range found.Refused {
			b.Refuse(checked+r.Index, r.Problem.Detail)
		}
		checked += len(lot)
	}
	report := b.Report()
	switch {
	case len(report.Rejected) > 0 && in.Body.WithRejectedCSV:
		var file strings.Builder
		err = b.WriteRejected(&file)
		report.RejectedCSV = file.String()
	case len(report.Rejected) > 0:
	case in.Body.DryRun:
		report.Contracts = b.Policies
	default:
		report.Made, err = true, s.makeLots(ctx, in, lots)
	}
	return report, err
}

// bookFile returns a book that was given as text or as bytes, and its place in the request.
func bookFile(text string, file []byte) (_ []byte, field string, _ error) {
	if len(file) == 0 {
		return []byte(text), "body.csv", nil
	} else if text != "" {
		return nil, "", refuse(http.StatusUnprocessableEntity, "body.file", "give this or csv, and not both")
	}
	return file, "body.file", nil
}

func (s *server) readBook(ctx context.Context, in *importInput) (*book.Book, error) {
	file, field, err := bookFile(in.Body.CSV, in.Body.File)
	if err != nil {
		return nil, err
	}
	if len(file) > client.MaxImportBytes {
		return nil, refuse(http.StatusRequestEntityTooLarge, field, "it has %d bytes; send at most %d, or use `tallyhall contract import`", len(file), client.MaxImportBytes)
	}
	var template *accounts.Template // It never changes.
	s.backend.Read(func(h *hall.Hall) { template = h.Books().Published(in.Template) })
	if template == nil {
		return nil, refuse(http.StatusNotFound, "path.name", "no template is named %q; publish it first", in.Template)
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	b, err := book.Read(file, template.Parsed(), in.Body.BookFormat, client.MaxImportRows)
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, field, "%v", err)
	}
	return b, nil
}

func (s *server) makeLots(ctx context.Context, in *importInput, lots [][]json.RawMessage) error {
	made := 0
	for _, lot := range lots {
		_, err := s.acknowledge(ctx, in.Credentials, &record.Request{Kind: record.Create, Subject: in.Template, Body: arrayOf(lot)})
		if err != nil && made > 0 { // A refusal would say that nothing was done.
			return unsure(fmt.Errorf("the first %d policies are made, and the same request again makes the rest: %w", made, err))
		} else if err != nil {
			return err
		}
		made += len(lot)
	}
	return nil
}

// lotsOf cuts policies into those of one request after another.
func lotsOf(policies []client.Policy) (lots [][]json.RawMessage) {
	room := 0
	for _, policy := range policies {
		item, _ := json.Marshal(policy) // A book has only what can be encoded.
		if len(item) >= room {
			lots, room = append(lots, nil), record.MaxPolicies-len("[")
		}
		lots[len(lots)-1], room = append(lots[len(lots)-1], item), room-len(item)-len(",")
	}
	return lots
}
