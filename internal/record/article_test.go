package record

import (
	"strings"
	"testing"
)

func TestAnArticlesNameIsReadAsItWasWritten(t *testing.T) {
	const address = "https://a.example/news/1"
	for _, name := range []ArticleName{
		{Address: address},
		{Address: address, Spoke: true},
		{Address: address, Spoke: true, Published: 1_799_906_400, Text: MarkOf("The port was shut.")},
		{Address: address, Spoke: true, Published: -2_000_000_000},
		{Address: address, Spoke: true, Text: MarkOf(strings.Repeat("long ", 1<<20))},
	} {
		if got := ParseArticleName(name.String()); got != name {
			t.Errorf("%+v became %+v", name, got)
		}
	}
	for _, junk := range []string{"=", "=short", "=!!!!!!!!!!!!x", "=AAAA\r\r\r\rAAAAx"} {
		if got := ParseArticleName(junk); got != (ArticleName{Address: junk, Spoke: true}) {
			t.Errorf("%q became %+v", junk, got)
		}
	}
}

func TestATextIsTheSameOnlyAsOneThatIsKnown(t *testing.T) {
	text := strings.Repeat("The port was shut. ", 20)
	whole, edited, teaser := MarkOf(text), MarkOf(text[:len(text)-5]), MarkOf(text[:len(text)*4/5])
	both := whole.Join(teaser)
	for name, holds := range map[string]bool{
		"it is the same as itself":           whole.IsSameAs(whole.Join(whole).Join(TextMark{})),
		"an edit is not":                     !edited.IsSameAs(whole),
		"but is no shorter":                  !edited.IsShorterThan(whole),
		"a teaser is":                        teaser.IsShorterThan(whole),
		"even once it has been read too":     teaser.IsShorterThan(both),
		"nothing is the same as two":         !whole.IsSameAs(both) && !teaser.IsSameAs(both) && !both.IsSameAs(both),
		"nor as one that was never measured": !TextMark{}.IsSameAs(TextMark{}),
	} {
		if !holds {
			t.Errorf("it is not so that %s", name)
		}
	}
}
