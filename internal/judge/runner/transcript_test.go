package runner

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestATranscriptIsThePromptButForKeyedPages(t *testing.T) {
	template, err := contract.Parse(examples.Source("port_closure"))
	if err != nil {
		t.Fatal(err)
	}
	shown := func(asked, found string) judge.Shown {
		return judge.Shown{Call: judge.Call{Template: template, Prompt: "How long?", Page: judge.Page{URL: found, Text: "Shut.", Cut: true}}, Asked: asked}
	}
	pages := []judge.Shown{shown("open", "open"), shown("keyed", "open"), shown("open", "keyed")}
	got := Transcribe(pages, func(address string) bool { return address == "keyed" })

	sent := prompt(&pages[0].Call)
	again := fence{key: strings.TrimPrefix(sent.Material, "<question-")[:keyLength]}
	again.enclose("question", got.Pages[0].Question)
	again.enclose("note", got.Pages[0].Note)
	again.enclose("page", got.Pages[0].Text)
	if got.Instructions != sent.Instructions || again.text.String() != sent.Material {
		t.Errorf("the model was sent\n%s\nand the transcript gives\n%s", sent.Material, again.text.String())
	}
	for _, page := range got.Pages[1:] {
		if page.Text != "" || page.Withheld != record.WithheldForKey {
			t.Errorf("a page that was read with a key is %+v", page)
		}
	}
}
