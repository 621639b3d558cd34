package kernel

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

func spanAt(moment int) contract.Span {
	return contract.Span{First: int64(moment + 1), Last: int64(moment + 1)}
}

func TestAClaimMissesNoArchivedArticleUpToItsDates(t *testing.T) {
	const moments, first, last = 900, 300, 599
	var all []Recalled
	for moment := range moments {
		all = append(all, Recalled{Address: fmt.Sprint("a/", moment), Opposes: true, Unix: int64(moment), Began: spanAt(moment)})
	}
	near := nearest(all, new(contract.Template), spanAt(first).Join(spanAt(last)))
	if room := roomToOppose*mostRecalled + 2; len(near) > room {
		t.Errorf("it is given %d entries, and has room for %d", len(near), room)
	}
	for moment := range moments {
		if isKept := slices.ContainsFunc(near, func(a Recalled) bool { return a.Opposes && a.Began.Meets(spanAt(moment)) }); isKept != (moment <= last) {
			t.Errorf("an incident at %d is remembered: %v", moment, isKept)
		}
	}
}

func TestAnArchiveThatIsTooLongToSearchOpposesEveryReport(t *testing.T) {
	k, q := new(Kernel), new(Question)
	k.host.Shelf = 
	for n := range mostSearched + 1 {
		k.archive(q, Recalled{Address: fmt.Sprint("a/", n), Opposes: true, Unix: 5000, Began: spanAt(n)})
	}
	got := k.archived(q, &contract.Articles{From: time.Unix(0, 0)}, 5000)
	if len(got) != 1 || !got[0].IsForgotten() || !got[0].Opposes || got[0].Dates != datesOf(nil) {
		t.Errorf("a claim is given %v", got)
	}
}

// Earlier rules kept neither an article's text nor its question.
func TestOnlyItsOwnQuestionGivesAnUnmeasuredArticleAText(t *testing.T) {
	carried := Recalled{Address: "a/1", Opposes: true, Spoke: true, Prompt: markOf("the 9th")}
	reading := func(prompt string) Recalled {
		return Recalled{Address: "a/1", Opposes: true, Spoke: true, Prompt: markOf(prompt), Question: prompt, Text: record.MarkOf("Subscribe")}
	}
	if got := withRecalled([]Recalled{carried}, []Recalled{reading("the 13th")}); !slices.Equal(got, []Recalled{carried}) {
		t.Errorf("another question has made it %v", got)
	}
	if got := withRecalled([]Recalled{carried}, []Recalled{reading("the 9th")}); !slices.Equal(got, []Recalled{reading("the 9th")}) {
		t.Errorf("its own question has made it %v", got)
	}
}
