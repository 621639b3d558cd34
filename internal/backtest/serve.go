package backtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing/fstest"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/saved"
	"github.com/tallyhall/tallyhall/internal/solo"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

var errNeedsModel = errors.New("the template needs a model, and a node calls none for a back-test; use `tallyhall contract backtest --models`")

// Serve runs an application's back-test of a book's file inside a validator: on one core, within [bounds], and with no fetch or model.
func Serve(ctx context.Context, test *client.Backtest, file []byte) (*client.BacktestReport, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, client.MaxBacktestTime, tooLarge("it takes over a node's %v", client.MaxBacktestTime))
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	h, err := historyIn(test, stop)
	if err != nil {
		return nil, err
	}
	versions, err := versionsIn(test)
	if err != nil {
		return nil, err
	}
	sheet, page := &heldText{bounds: h.bounds}, &heldText{bounds: h.bounds}
	report, err := h.Compare(ctx, Book{"the book", file, test.BookFormat}, versions...)
	if err == nil {
		err = report.WriteCSV(sheet)
	}
	if err == nil {
		err = report.WritePage(page)
	}
	if failure := cmp.Or(context.Cause(ctx), err); failure != nil {
		return nil, failure
	}
	report.ListPayments()
	reply := &client.BacktestReport{CSV: sheet.text.String(), HTML: page.text.String()}
	for _, v := range report.Versions {
		reply.Versions = append(reply.Versions, v.BacktestResult)
	}
	return reply, nil
}

func historyIn(test *client.Backtest, stop context.CancelCauseFunc) (History, error) {
	for name, page := range test.Pages {
		if !fs.ValidPath(name) {
			return History{}, fmt.Errorf("pages: %.200q is not HOST/PATH, as in gauge.example/daily.csv", name)
		} else if bytes.HasPrefix(page, []byte("\x1f\x8b")) {
			return History{}, tooLarge("pages: %.200q is packed with gzip, which hides its size", name)
		}
	}
	from, badFrom := time.Parse(time.DateOnly, test.From)
	until, badUntil := time.Parse(time.DateOnly, test.Until)
	data := dataOnly{saved.Pages{files(test.Pages)}, stop}
	h := History{From: from, Until: until, Claims: test.Cases, Yearly: test.Yearly, Web: data, Reader: solo.Member{Model: data}, bounds: &bounds{stop: stop}}
	return h, cmp.Or(badFrom, badUntil, h.Check())
}

func versionsIn(test *client.Backtest) (versions []Version, _ error) {
	sources, labels := []string{test.Template}, []string{"the first template", "the second template"}
	if test.Against != "" {
		sources = append(sources, test.Against)
	}
	for i, text := range sources {
		template, err := accounts.Unpublished([]byte(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", labels[i], err)
		}
		versions = append(versions, Version{labels[i], template})
	}
	return versions, nil
}

// dataOnly stands for the web and the model. It stops the run at the first thing that only a model could read.
type dataOnly struct {
	pages saved.Pages
	stop  context.CancelCauseFunc
}

func (d dataOnly) Read(ctx context.Context, request source.Request) source.Page {
	if request.Select == (selector.Spec{}) {
		d.stop(errNeedsModel)
	}
	if ctx.Err() != nil {
		return source.Failed(request.URL, source.Unreadable, "the back-test has stopped")
	}
	return d.pages.Read(ctx, request)
}

func (d dataOnly) Complete(context.Context, model.Request) (model.Reply, error) {
	d.stop(errNeedsModel)
	return model.Reply{}, errNeedsModel
}

// files are a directory in memory. A whole [fstest.MapFS] would search all its names for each one that it lacks.
type files map[string][]byte

func (f files) Open(name string) (fs.File, error) {
	data, isSaved := f[name]
	if !isSaved {
		return nil, fs.ErrNotExist
	}
	return fstest.MapFS{name: {Data: data}}.Open(name)
}

// heldText is a file of the report, which counts against the bounds.
type heldText struct {
	bounds *bounds
	text   strings.Builder
}

func (h *heldText) Write(more []byte) (int, error) {
	if !h.bounds.hold(len(more)) {
		return 0, ErrTooLarge
	}
	return h.text.Write(more)
}
