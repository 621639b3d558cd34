package api

import (
	"cmp"
	"context"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/spending"
)

const monthLayout = "2006-01"

func (s *server) routeTimesheets(api huma.API) {
	sheet := api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.Timesheet](), true, "")
	huma.Register(api, huma.Operation{
		OperationID: "get-timesheet", Method: http.MethodGet, Path: "/v1/validators/timesheet",
		Summary:   "Read each validator's seats, dissents, absences and tokens for a month",
		Responses: jsonOrCSV("The month.", sheet),
	}, s.sendTimesheet)
	get(api, "list-dissents", "/v1/dissents", "List a validator's latest dissents in a month", s.dissents)
}

// A MonthQuery names a calendar month of UTC.
type MonthQuery struct {
	Month string `query:"month" pattern:"^[2-9][0-9]{3}-(0[1-9]|1[0-2])$" patternDescription:"a month, like 2027-01" example:"2027-01" doc:"In UTC. By default, the present one."`
}

// sheet returns the month's name and timesheet. It is for use inside Read.
func (q MonthQuery) sheet(h *hall.Hall) (string, *spending.Timesheet) {
	within, err := time.Parse(monthLayout, q.Month)
	if err != nil { // It is absent.
		within = instant(h.Now().Unix)
	}
	end := spending.DayOf(within.UnixMilli()).MonthEnd()
	return within.Format(monthLayout), cmp.Or(h.Timesheet(end), &spending.Timesheet{Until: end})
}

// readMonth lends a timesheet, once this node is sure that it is not behind.
func (s *server) readMonth(ctx context.Context, q MonthQuery, read func(h *hall.Hall, month string, sheet *spending.Timesheet)) error {
	if err := s.sync(ctx); err != nil {
		return err
	}
	return s.scan(ctx, func(h *hall.Hall) {
		month, sheet := q.sheet(h)
		read(h, month, sheet)
	})
}

type timesheetInput struct {
	MonthQuery
	Format string `query:"format" enum:"json,csv" default:"json" doc:"csv gives a row for each validator."`
}

func (s *server) sendTimesheet(ctx context.Context, in *timesheetInput) (*huma.StreamResponse, error) {
	sheet, err := s.timesheet(ctx, &in.MonthQuery)
	if in.Format != "csv" {
		return asJSON(sheet), err
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "text/csv; charset=utf-8")
		_ = sheet.WriteCSV(ctx.BodyWriter()) // The client has gone, if anything.
	}}, err
}

func (s *server) timesheet(ctx context.Context, in *MonthQuery) (*client.Timesheet, error) {
	shown := new(client.Timesheet)
	return shown, s.readMonth(ctx, *in, func(h *hall.Hall, month string, sheet *spending.Timesheet) {
		shown.Month, shown.Closed = month, sheet.Until <= h.Now().Unix
		if sheet.Since != 0 {
			shown.Since = instant(sheet.Since)
		}
		current, credits := s.backend.Epoch(), sheet.Credits()
		for v, member := range current.Hall.Members {
			work := client.Work{Index: v, Name: current.Validators[v].Name, Operator: member.Operator}
			if v < len(sheet.Work) {
				w := &sheet.Work[v]
				work.Seats, work.Votes, work.Dissents, work.Absences = w.Votes+w.Absences, w.Votes, w.Dissents, w.Absences
				work.Tokens, work.Reported = client.TokensOf(credits[v]), client.TokensOf(w.Reported)
			}
			if !member.Gone || work.Seats > 0 {
				shown.Validators = append(shown.Validators, work)
			}
		}
	})
}

type dissentsInput struct {
	MonthQuery
	Validator int `query:"validator" required:"true" minimum:"0" maximum:"65535" doc:"Its index."`
}

func (s *server) dissents(ctx context.Context, in *dissentsInput) (*client.DissentList, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	list := &client.DissentList{Dissents: []client.Dissent{}}
	var latest []spending.Dissent
	err = s.readMonth(ctx, in.MonthQuery, func(_ *hall.Hall, _ string, sheet *spending.Timesheet) {
		if in.Validator < len(sheet.Work) {
			work := &sheet.Work[in.Validator]
			list.Count, latest = work.Dissents, work.LatestDissents()
		}
	})
	if err != nil {
		return nil, err
	}
	if known := len(s.backend.Epoch().Validators); in.Validator >= known {
		return nil, refuse(http.StatusUnprocessableEntity, "query.validator", "the validators are numbered from 0 to %d", known-1)
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	for _, d := range latest {
		seen, err := s.look(d.Question, false)
		if err != nil {
			return nil, err
		}
		shown := client.Dissent{At: instant(d.Unix), Hearing: uint64(d.Hearing)}
		if who.sees(&seen.question) {
			shown.Question, shown.Contract = seen.question.ID, seen.question.Contract
		}
		list.Dissents = append(list.Dissents, shown)
	}
	return list, nil
}
