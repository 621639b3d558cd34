package judge

import (
	"cmp"
	"hash/maphash"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	// maxFetches bounds those in flight, each with a socket and a buffer. Sites
	// that hang keep a place for seconds, so no application may have over half.
	maxFetches = 1280
	// A fetch is kept for one to two shelf lives, for the hearings that were called before it began.
	shelfLife = 8 * time.Second
	// maxRetryWait is the longest that a seat waits for a site that asks it to.
	maxRetryWait = 10 * time.Second
	// maxPutOff is how long a site may go on asking. While its validator has any queue, a seat that waits uses up no patience.
	maxPutOff = time.Minute
)

var (
	shelfSeed  = maphash.MakeSeed()
	nothingYet = new(source.Page)
)

// fetch returns a fetch that is new enough for a task, sharing one if it can. It is queued once a task awaits it.
func (j *Judge) fetch(t *task, request source.Request) *Fetch {
	key := maphash.Comparable(shelfSeed, request)
	f := cmp.Or(j.fresh[key], j.stale[key])
	if f != nil && f.Request != request {
		f = nil
	}
	tooOld := f != nil && (f.phase == running || f.phase == done) && (f.began < t.Called || f.startedAt.Before(t.doubted) || j.hasOutwaited(t, f) || f.hasSheetsBefore(t.sheetsSince))
	if f == nil || f.phase == failed || tooOld || t.wouldPassOver(f) {
		f = &Fetch{Request: request, earlier: f.lastRead(), got: nothingYet}
		j.fresh[key] = f
	}
	return f
}

// wouldPassOver reports whether a fetch failed before an appeal was called, which would take that for its own try of a link.
func (t *task) wouldPassOver(f *Fetch) bool {
	return t.Appeal && f.got.Reason == source.Unreachable && f.began < t.Called
}

// hasOutwaited reports whether a fetch found nothing before the end of a task's wait for it. The page may have come back since.
func (j *Judge) hasOutwaited(t *task, f *Fetch) bool {
	hasPassed := func(due certificate.Clock) bool { return f.began < due && due <= j.clock }
	return (f.got.Outcome == source.Missing || f.got.Emptied) && (hasPassed(t.briefWaitAt(t.placeOf(f))) || hasPassed(t.GoneAt(t.placeOf(f))))
}

// lastRead returns the latest fetch of this page that succeeded, if any.
func (f *Fetch) lastRead() *Fetch {
	if f != nil && f.phase != done {
		return f.earlier
	}
	return f
}

// oldest returns the first of the hearings that still wait for a fetch, or 0 for a probe.
func (f *Fetch) oldest() (first record.HearingID) {
	for _, t := range f.waiting {
		if !t.done && (first == 0 || t.Hearing < first) {
			first = t.Hearing
		}
	}
	return first
}

// sheetsSince returns the time from which a new task needs style sheets, or zero if kept ones will do. A sheet may strike out a
// figure. So an appeal needs them from when this validator first heard of it. A repeat needs them from when
// its question was asked, or seats that keep different copies would never come to agree.
func (j *Judge) sheetsSince(t *task) time.Time {
	switch stage := (appeal{t.Asker.ID, t.Stage}); {
	case t.Appeal:
		if !j.appealed.Contains(stage) {
			j.appealed.Add(stage, j.now)
		}
		since, _ := j.appealed.Get(stage)
		return since
	case t.Repeat:
		return j.now.Add(-max(j.clock-t.Asker.Asked.Clock, 0))
	}
	return time.Time{}
}

func (f *Fetch) sheetsSince() (latest time.Time) {
	for _, t := range f.waiting {
		if !t.done && t.sheetsSince.After(latest) {
			latest = t.sheetsSince
		}
	}
	return latest
}

func (f *Fetch) hasSheetsBefore(since time.Time) bool {
	return !f.got.SheetsAt.IsZero() && f.got.SheetsAt.Before(since)
}

// inLine reports whether a fetch lacks only its turn at the validator's own rate, though its site may be holding another application that shares it.
func (f *Fetch) inLine() bool { return f.got.NoTurn || f.noTurn && !f.over() }

// For returns the application in whose name it is sent.
func (f *Fetch) For() string { return cmp.Or(f.standIn, f.App) }

// wantedBy yields the applications that still wait for a fetch, perhaps more than once.
func (f *Fetch) wantedBy(yield func(string) bool) {
	for _, t := range f.waiting {
		for _, app := range t.names() {
			if !t.done && !yield(app) {
				return
			}
		}
	}
}

// passOn finds another application to send a fetch for, since a site's hold, its line or a want of workers may be one's alone.
// It notes when the first of their waits ends.
func (f *Fetch) passOn(now time.Time) bool {
	retryAt := f.got.RetryAt
	if f.got.Reason == source.Busy {
		retryAt = now.Add(day) // It has waited long enough.
	}
	if len(f.held) == 0 || retryAt.Before(f.retryAt) {
		f.retryAt = retryAt
	}
	if f.held == nil {
		f.held = map[string]bool{}
	}
	f.held[f.For()] = true
	for app := range f.wantedBy {
		if !f.held[app] && (f.isPutOff() || !source.IsDependent(app)) {
			f.standIn = app
			return true
		}
	}
	f.held, f.standIn = nil, ""
	return false
}

// A span is from the first time that a site put an application off to the last. A wait
// in line between them does not start it afresh, since the retries may be what fills the line.
type span struct{ first, last time.Time }

// isPutOff reports whether the site itself has asked for time.
func (f *Fetch) isPutOff() bool { return f.got.Reason == source.AskedToWait && !f.got.NoTurn }

func (f *Fetch) notePutOff(now time.Time) {
	if f.putOff == nil {
		f.putOff = make(map[string]span)
	}
	f.putOff[f.For()] = span{cmp.Or(f.putOff[f.For()].first, now), now}
}

func (f *Fetch) allPutOffTooLong() bool {
	for app := range f.wantedBy {
		if s := f.putOff[app]; s.last.Sub(s.first) <= maxPutOff {
			return false
		}
	}
	return true
}

// OnFetched takes the outcome of a fetch. Nobody may change the page afterward.
func (j *Judge) OnFetched(now time.Time, f *Fetch, page *source.Page) {
	j.now, f.got, f.site = now, page, f.asked
	if f.site == "" || page.URL != f.URL {
		f.site = page.Site()
	}
	j.checkWeb(f)
	if f.phase == probing {
		return
	}
	next, isHeld := failed, page.Reason == source.AskedToWait || page.Reason == source.Busy
	putOff := f.isPutOff()
	if putOff {
		f.notePutOff(now)
	} else {
		f.noTurn = page.NoTurn
	}
	switch {
	case f.hasSheetsBefore(f.sheetsSince()): // An appeal has joined it meanwhile.
		next = queued
	case page.Outcome != source.Unavailable:
		next, f.earlier = done, nil
	case page.Reason == source.Unreachable:
		next = f.fail()
	case putOff && f.allPutOffTooLong():
	case isHeld && f.passOn(now):
		next = queued
	case isHeld && f.retryAt.Sub(now) <= maxRetryWait:
		next = resting
	}
	waiting := j.fetches.end(now, f, next)
	j.bulk.add(f)
	if next == resting && isHeld && f.retryAt.After(f.since) {
		f.since = f.retryAt
	}
	j.progressAll(waiting)
}
