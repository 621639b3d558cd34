package internal

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestTheDocumentsLinksLeadSomewhere(t *testing.T) {
	for _, document := range glob("../*.md", "../*/*.md", "../*/*/*.md") {
		for _, link := range localLink.FindAllStringSubmatch(prose(t, document), -1) {
			target, anchor := document, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(document), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", document, err)
			} else if anchor != "" && !slices.Contains(anchors(prose(t, target)), anchor) {
				t.Errorf("%s: %s has no heading #%s", document, target, anchor)
			}
		}
	}
}

func TestTheJournalsIndexHasEveryPage(t *testing.T) {
	index := prose(t, "../journal/README.md")
	for _, page := range glob("../journal/*.md") {
		if name := filepath.Base(page); name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("journal/README.md has no line for %s", name)
		}
	}
}

func glob(patterns ...string) (names []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern)
		names = append(names, matches...)
	}
	return names
}

// prose returns a document without its blocks of code.
func prose(t *testing.T, document string) string {
	text, err := os.ReadFile(document)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}

// anchors names a text's headings as GitHub does.
func anchors(text string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func TestTheKnownIssuesAreTheBugsThatTestsShow(t *testing.T) {
	_, issues, _ := strings.Cut(prose(t, "../README.md"), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	ids := firstGroups(`(?m)^- .*\(([^()]*)\)$`, localLink.ReplaceAllString(issues, "]"))
	listed := firstGroups(`([\w-]+)`, strings.Join(ids, " "))

	var tests string
	for _, file := range glob("../*/*_test.go", "../*/*/*_test.go", "../*/*/*/*_test.go", "../*/*/*/*/*_test.go") {
		tests += prose(t, file)
	}
	marked := firstGroups(`known\.Bug\w*\(t, "([\w-]+)"`, tests)
	scripted := firstGroups(`bugs.([A-Z]+\d+)-`, strings.Join(glob("../promises/bugs/*.py"), "\n"))
	shown := slices.Concat(marked, scripted)

	for _, id := range listed {
		if !slices.Contains(shown, id) {
			t.Errorf("README.md lists %s, which has no marked test and no script in promises/bugs", id)
		}
	}
	for _, id := range shown {
		if !slices.Contains(listed, id) {
			t.Errorf("a test shows %s, which the known issues of README.md lack", id)
		}
	}
}

// firstGroups returns them sorted, and each once.
func firstGroups(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
