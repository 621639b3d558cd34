package web

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/tallyhall/tallyhall/internal/errand"
	"github.com/tallyhall/tallyhall/internal/fairqueue"
	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/pdf"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A page waits for a worker in the lane for its cost, so that no ordinary page
// queues behind a bomb. Until then it stays packed.
type lane int

const (
	quickLane lane = iota // up to quickPage bytes, with no selector
	slowLane              // at up to about 100 MB and a second or two each
	pdfLane
)

const (
	quickPage    = 1 << 20
	quickWorkers = 4
	slowWorkers  = 3
	maxReplaced  = 16 // workers, whose jobs are late and still running

	parseTimeout = 10 * time.Second // on a worker
)

// A pool has the workers of each lane. Applications share them by time, and so
// do the sites of one application. No application or site may have all of several.
type pool [pdfLane + 1]*fairqueue.Queue

func newPool() pool {
	workers := func(n int) *fairqueue.Queue { return fairqueue.New(n, max(n-1, 1), max(n/2, 1)) }
	return pool{workers(quickWorkers), workers(slowWorkers), workers(1)}
}

type applicationKey struct{}

// For names the application whose turns the reads under a context take.
func For(ctx context.Context, application string) context.Context {
	return context.WithValue(ctx, applicationKey{}, application)
}

func applicationOf(ctx context.Context) string {
	application, _ := ctx.Value(applicationKey{}).(string)
	return application
}

func (f *Fetcher) parseInPool(ctx context.Context, request source.Request, d download, l *links) source.Page {
	var page source.Page
	if request.Select.Format != "" {
		request.Select.Whole.Stated = int(d.rows)
	}
	read := func(ctx context.Context, body []byte, contentType string) {
		page = f.parseRedacted(ctx, request, d, body, contentType, l)
		l.lacksRows = request.Select.Format == "" && lacksRows(body, d.rows)
	}
	next, work := quickLane, f.work
	if len(d.body) <= smallPage && !isPacked(d.body) && len(l.styles) == 0 {
		work = f.workInPlace
	}
	err := work(ctx, d, quickLane, func(ctx context.Context) {
		body, contentType, err := unpack(d.body, d.contentType, min(quickPage, f.maxBytes))
		switch {
		case pdf.Is(body):
			next = pdfLane
		case err != nil || len(body) > quickPage || request.Select != selector.Spec{}:
			next = slowLane
		default:
			read(ctx, body, contentType)
		}
	})
	if err == nil && next != quickLane {
		err = f.workAfter(ctx, d, next, preparations[next], func(ctx context.Context) {
			body, contentType, err := unpack(d.body, d.contentType, f.maxBytes)
			if err != nil {
				page = failure(request.URL, source.Unreadable, err)
				return
			}
			read(ctx, body, contentType)
		})
	}
	if err != nil {
		return failure(request.URL, source.Unreadable, err) // A job that is late may yet write the page.
	}
	return page
}

var errLate = errors.New("it was not parsed in time")

// work runs a job on a worker. After an error the job may still be running.
func (f *Fetcher) work(ctx context.Context, d download, in lane, job func(context.Context)) error {
	return f.workAfter(ctx, d, in, nil, job)
}

// workInPlace is [Fetcher.work] for a job that is too small to be late. It spares a goroutine, a timer and two wakings.
func (f *Fetcher) workInPlace(ctx context.Context, d download, in lane, job func(context.Context)) error {
	release, err := f.awaitWorker(ctx, d, in, parseTimeout)
	if err != nil {
		return source.Busy
	}
	defer release()
	return survive(func() { job(ctx) })
}

// awaitWorker outlasts the longest job ahead.
func (f *Fetcher) awaitWorker(ctx context.Context, d download, in lane, timeout time.Duration) (release func(), _ error) {
	return f.pool[in].AwaitFor(ctx, timeout*3/2, applicationOf(ctx), f.siteOf(d.address).name)
}

var preparations = map[lane]func(context.Context) error{pdfLane: pdf.Prepare}

// workAfter first has the worker prepare, if need be. That takes none of the job's time, and is no fault of the page's.
func (f *Fetcher) workAfter(ctx context.Context, d download, in lane, prepare func(context.Context) error, job func(context.Context)) error {
	timeout := parseTimeout
	if in == pdfLane {
		timeout = pdf.Timeout
	}
	release, err := f.awaitWorker(ctx, d, in, timeout)
	if err != nil {
		return source.Busy
	}
	if prepare != nil {
		preparing, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if prepare(preparing) != nil {
			release()
			return source.Busy
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		errand.GrowStack()
		done <- survive(func() { job(ctx) })
	}()
	select {
	case err := <-done:
		release()
		return err
	case <-ctx.Done():
		go f.outlast(in, done, release)
		return errLate
	}
}

// outlast has another worker stand in until a late job ends, since that cannot be stopped. The
// job keeps its turn, which counts against its application and its site, so only they wait for it.
func (f *Fetcher) outlast(in lane, done <-chan error, release func()) {
	defer release()
	defer f.late.Add(-1)
	late := f.late.Add(1)
	if late <= maxReplaced && in != pdfLane { // A PDF's process is killed.
		f.pool[in].Add(1)
		defer f.pool[in].Add(-1)
	}
	<-done
}

// survive turns a panic into an error. Every validator would be sent the page
// that trips a parser, and all would stop together.
func survive(job func()) (err error) {
	defer func() {
		if problem := recover(); problem != nil {
			err = fmt.Errorf("a parser failed: %v", problem)
		}
	}()
	job()
	return nil
}

func (f *Fetcher) parseRedacted(ctx context.Context, request source.Request, d download, body []byte, contentType string, l *links) source.Page {
	s := f.secretsOf(d.address.Host)
	if len(s.keys) > 0 && !pdf.Is(body) {
		body = []byte(s.keys.redact(string(body)))
	}
	page := s.keys.redactPage(parse(ctx, request, body, contentType, l)) // Decoding may have uncovered more.
	if len(s.doubtful) == 0 {
		return page
	}
	said := fmt.Sprintln(page.Headline, page.Text, page.RestLines, page.Unread, page.SuggestedOwn, l.sheets, l.frames, page.Detail, page.Values, page.Entries, page.Indexes)
	if request.Select != (selector.Spec{}) { // A filter could spell out a key that it does not select.
		said += string(body)
	}
	if err := s.check(said); err != nil {
		return failure(request.URL, source.Unreadable, err)
	}
	return page
}

const gzipMagic = "\x1f\x8b"

func isPacked(body []byte) bool { return bytes.HasPrefix(body, []byte(gzipMagic)) }

var unpackers = sync.Pool{New: func() any { return new(gzip.Reader) }}

// gunzip returns at most so many bytes. It believes the length that a file ends with as far as pages commonly shrink.
func gunzip(packed []byte, most int64) ([]byte, error) {
	const bestRatio = 16
	unpacker := unpackers.Get().(*gzip.Reader)
	defer unpackers.Put(unpacker)
	unread := bytes.NewReader(packed)
	if err := unpacker.Reset(unread); err != nil {
		return nil, err
	}
	stated := int64(binary.LittleEndian.Uint32(packed[len(packed)-4:]))
	body := bytes.NewBuffer(make([]byte, 0, min(stated, bestRatio*int64(len(packed)), most)+bytes.MinRead))
	for {
		unpacker.Multistream(false) // What follows the last member may be a line end, or a cache's comment.
		_, err := body.ReadFrom(io.LimitReader(unpacker, most-int64(body.Len())))
		if err != nil || int64(body.Len()) == most || !bytes.Contains(packed[len(packed)-unread.Len():], []byte(gzipMagic)) {
			return body.Bytes(), err
		}
		if err := unpacker.Reset(unread); err != nil {
			return nil, err
		}
	}
}

// unpack undoes gzip, which may be there twice: for the journey, and in a file such as sitemap.xml.gz.
// Of what is too large it returns the start, with the error.
func unpack(body []byte, contentType string, most int64) ([]byte, string, error) {
	for range 2 {
		if !isPacked(body) {
			break
		}
		var err error
		body, err = gunzip(body, most+1)
		if err != nil {
			return nil, "", fmt.Errorf("unpack: %w", err)
		}
		if int64(len(body)) > most {
			return body, "", fmt.Errorf("%w: it unpacks to over %d bytes", bound.ErrTooLarge, most)
		}
	}
	if strings.Contains(contentType, "gzip") {
		contentType = ""
	}
	return body, contentType, nil
}
