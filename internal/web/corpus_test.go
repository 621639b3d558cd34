package web

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// TestNewsCorpus scores the reader on real pages, which belong to their publishers
// and so are not here. TALLYHALL_NEWS names a folder with the NAME.html.gz files and
// the ground-truth.json of github.com/scrapinghub/article-extraction-benchmark.
func TestNewsCorpus(t *testing.T) {
	folder := os.Getenv("TALLYHALL_NEWS")
	if folder == "" {
		t.Skip("TALLYHALL_NEWS is not set")
	}
	var truth map[string]struct{ ArticleBody string }
	if err := json.Unmarshal(readFile(t, folder, "ground-truth.json"), &truth); err != nil {
		t.Fatal(err)
	}
	var precision, recall float64
	cut, unavailable, unclear := 0, 0, 0
	for name, want := range truth {
		body, _, _ := unpack(readFile(t, folder, name+".html.gz"), "", 1<<30)
		page := Parse(source.Request{}, body, "text/html")
		if page.Cut {
			cut++
		} else if page.Err() != nil {
			unavailable++
		}
		p, r := overlap(page.Text, want.ArticleBody)
		precision, recall = precision+p/float64(len(truth)), recall+r/float64(len(truth))
		if page.MostlyRest {
			unclear++
		}
		if r < 0.1 && page.Err() == nil && !page.MostlyRest {
			t.Errorf("%s was lost, and is neither unavailable nor unclear", name)
		}
		if !page.Stated.IsStated() && statesDate.Match(body) {
			t.Errorf("%s lost its date", name)
		}
	}
	f1 := 2 * precision * recall / (precision + recall)
	t.Logf("precision %.3f, recall %.3f, F1 %.3f; of %d pages %d are cut, %d unavailable and %d unclear", precision, recall, f1, len(truth), cut, unavailable, unclear)
	if f1 < 0.95 || recall < 0.97 {
		t.Error("F1 must be at least 0.95, and recall 0.97")
	}
}

var (
	statesDate = regexp.MustCompile(`(datePublished|article:published_time)\D{1,20}[12]\d{3}-`)
	word       = regexp.MustCompile(`[\pL\pN_]+`)
)

func readFile(t testing.TB, folder, name string) []byte {
	body, err := os.ReadFile(filepath.Join(folder, name))
	if err != nil {
		t.Fatal(err)
	}
	return body
}

// overlap compares two texts by their runs of four words.
func overlap(got, want string) (precision, recall float64) {
	gotRuns, wantRuns := runsOf(got), runsOf(want)
	left := map[string]int{}
	for _, run := range wantRuns {
		left[run]++
	}
	shared := 0.0
	for _, run := range gotRuns {
		if left[run] > 0 {
			left[run]--
			shared++
		}
	}
	return shared / float64(max(len(gotRuns), 1)), shared / float64(max(len(wantRuns), 1))
}

func runsOf(text string) (runs []string) {
	for words := word.FindAllString(text, -1); len(words) >= 4; words = words[1:] {
		runs = append(runs, strings.Join(words[:4], " "))
	}
	return runs
}

// BenchmarkNewsCorpus reads each of those pages once. It prints a sum of all that was read, which a change for speed must leave as it is.
func BenchmarkNewsCorpus(b *testing.B) {
	files, _ := filepath.Glob(filepath.Join(os.Getenv("TALLYHALL_NEWS"), "*.html.gz"))
	if len(files) == 0 {
		b.Skip("TALLYHALL_NEWS is not set")
	}
	var bodies [][]byte
	sum := sha256.New()
	for _, file := range files {
		body, _, _ := unpack(readFile(b, "", file), "", 1<<30)
		bodies = append(bodies, body)
		for _, own := range []string{"", source.OwnArticle} {
			json.NewEncoder(sum).Encode(Parse(source.Request{URL: "http://news.example/a", Own: own}, body, "text/html"))
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		for _, body := range bodies {
			Parse(source.Request{URL: "http://news.example/a"}, body, "text/html; charset=utf-8")
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*len(bodies)), "ms/page")
	b.Logf("the sum of %d pages is %.8x", len(bodies), sum.Sum(nil))
}
