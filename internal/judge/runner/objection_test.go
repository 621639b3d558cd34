package runner_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
)

// reportedAs has both papers list one page as their report.
func (s *seat) reportedAs(page string) {
	s.reported()
	s.strike(instead(serving("text/html", page)), "times/news/closed", "tribune/news/closed")
}

// expectGap fails unless the seat's last word named the first paper's page, with this cause.
func (s *seat) expectGap(path string, cause record.Cause) {
	s.t.Helper()
	if len(s.gaps) == 0 || s.gaps[0].Site != 0 || s.gaps[0].Address != "http://times.example"+path || s.gaps[0].Cause != cause {
		s.t.Errorf("the seat's gaps: %+v; want %s, since %s", s.gaps, path, cause)
	}
}

func TestAnOlderArticleThatWasCorrectedInPlaceStopsAPayment(t *testing.T) {
	for changed, want := range map[string]string{"2020-01-15T09:00:00Z": conflict, "2020-01-13T12:00:00Z": paid} {
		s := newSeat(t, byFeeds)
		s.corrected(article(tuesday, says53))
		older := strings.Replace(markup(monday, says31), "</head>", `<meta property="article:modified_time" content="`+changed+`"></head>`, 1)
		s.strike(instead(serving("text/html", older)), "times/news/closed", "tribune/news/closed")
		s.expect(hearing{}, want)
	}
}

func TestARetractionInASidebarStopsAPayment(t *testing.T) {
	var long string
	for i := range 400 {
		long += fmt.Sprintf("The cup final, part %d, goes to a replay on Saturday.</p></aside><aside><p>", i)
	}
	for says, want := range map[string]string{
		"The port of Kessa was never closed, its harbour master now says.": conflict,
		long + "We have withdrawn this report.":                            conflict,
		long:                                                               paid,
		"We have withdrawn this report.":                                   conflict,
		"The port of Kessa was closed for 53 hours.":                       paid,
		"Kessa has a new football ground.":                                 paid,
	} {
		s := newSeat(t, byFeeds)
		s.reportedAs(strings.Replace(markup(monday, says53), "</body>", "<aside><p>"+says+"</p></aside></body>", 1))
		s.expect(hearing{}, want)
	}
}

func TestAWithdrawalWithNoFigureStopsAPayment(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := s.corrected(article(tuesday, "We have withdrawn this report."))
	for _, h := range []hearing{{}, {appeal: true, late: true, links: cited, relied: cited}} {
		s.expect(h, conflict)
		s.expectGap("/news/correction", record.Disputed)
	}
}

func TestTheRestIsReadApartFromOwnText(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.thinkSo(func(page, material string) (string, error) {
		if strings.Contains(page, "football") && strings.Contains(page, says53) {
			t.Errorf("one call has both:\n%s", page)
		}
		return readTruly(page, material)
	})
	s.reportedAs(strings.Replace(markup(monday, says53), "</body>", "<aside><p>Kessa has a new football ground.</p></aside></body>", 1))
	s.expect(hearing{}, paid)
	if calls := s.runner.Counts().PagesRead; calls != 4 {
		t.Errorf("two pages took %d calls", calls)
	}
}

// The model gives the same reply for a denial as for a page on fares, where it fills in what it did not see.
func TestHalfADenialWithNoQuoteIsChecked(t *testing.T) {
	for says, want := range map[string]string{"The port stayed open after all.": conflict, "Fares rise.": paid} {
		s := newSeat(t, byFeeds)
		s.thinkSo(func(page, material string) (string, error) {
			if strings.Contains(page, says) {
				return `{"answer": {"closed": false, "hours": null}, "quote": ""}`, nil
			}
			return readTruly(page, material)
		})
		s.corrected(article(tuesday, says))
		s.expect(hearing{}, want)
	}
}

func TestAModelsFaultIsNotBlamedOnTheSite(t *testing.T) {
	for cause, fail := range map[record.Cause]func() (string, error){
		record.ModelRefused:   func() (string, error) { return "", model.ErrRejected },
		record.ModelNonsense:  func() (string, error) { return "I cannot help with that.", nil },
		record.ModelSawNotice: func() (string, error) { return `{"answer": "site_error", "quote": "closed for 53 hours"}`, nil },
	} {
		s := newSeat(t, byPages)
		s.thinkSo(func(page, material string) (string, error) {
			if strings.Contains(page, "Ghastly") {
				return fail()
			}
			return readTruly(page, material)
		})
		s.serve("times/kessa", article(monday, "Ghastly. "+says53))
		s.serve("tribune/kessa", article(monday, says53))
		s.expect(hearing{}, waits)
		s.expectGap("/kessa", cause)
		s.serve("post/kessa", article(monday, says53))
		s.expect(hearing{}, paid)
	}
}

func TestAWaitNamesThePageThatIsDown(t *testing.T) {
	for cause, correction := range map[record.Cause]http.HandlerFunc{record.PageDown: down, record.PageMissing: http.NotFound, record.PageMoved: redirect("/sorry")} {
		s := newSeat(t, byFeeds)
		s.corrected(correction)
		s.expect(hearing{}, waits)
		s.expectGap("/news/correction", cause)
	}
}
