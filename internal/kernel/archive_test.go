package kernel

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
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
