package runner

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// TestRepliesToRealPages shows, with -v, what is made of each reply in
// $TALLYHALL_CORPUS/replies/cases.json. Real pages belong to their publishers, so they are not kept here.
func TestRepliesToRealPages(t *testing.T) {
	// Set it, if you have them, after a change to how replies are checked. Not measured; the
	// nearest entry is journal/seats-own-answer.md.
	dir := os.Getenv("TALLYHALL_CORPUS")
	if dir == "" {
		t.Skip("TALLYHALL_CORPUS is not set")
	}
	var cases []struct {
		Name, Prompt, Answer, Equivalence, File, Type, URL string
		Replies                                            [][2]string
	}
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "replies/cases.json"))), &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		body := must(os.ReadFile(filepath.Join(dir, c.File)))
		if strings.HasSuffix(c.File, ".gz") {
			body = must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(body)))))
		}
		page := web.Parse(source.Request{URL: c.URL}, body, c.Type)
		template := must(contract.Parse(fmt.Appendf(nil, "name: t\nsources: '[%q]'\nprompt: unused\nanswer: %s\nequivalence: %s\naward: 0", c.URL, c.Answer, c.Equivalence)))
		call := &judge.Call{Template: template, Prompt: c.Prompt, Page: judge.Page{URL: c.URL, Text: page.Text, Cut: page.Cut}}
		for _, said := range c.Replies {
			reply, err := parseReading(said[1], call)
			t.Logf("%s, %s: %s %.50q %v", c.Name, said[0], reply.Answer, reply.Passage, err)
			if err != nil && said[0] == "natural" || err == nil && strings.Contains(said[0], "invented") {
				t.Errorf("%s, %s is misjudged", c.Name, said[0])
			}
		}
	}
}
