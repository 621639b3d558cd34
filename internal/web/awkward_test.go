package web

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type awkwardPage struct {
	file, contentType string
	page, want        []byte
}

// Each page in testdata was written by hand to be awkward in one way. Beside it
// is what a person who looked at it would say that it says.
func awkwardPages() (pages []awkwardPage) {
	types := map[string]string{".html": "text/html", ".json": "application/json", ".xml": "text/xml", ".csv": "text/csv", ".txt": "text/plain"}
	files, _ := filepath.Glob("testdata/*.*")
	for _, file := range files {
		if extension := filepath.Ext(file); types[extension] != "" {
			page, _ := os.ReadFile(file)
			want, _ := os.ReadFile(strings.TrimSuffix(file, extension) + ".want")
			pages = append(pages, awkwardPage{file, types[extension], page, want})
		}
	}
	return pages
}

func TestAwkwardPages(t *testing.T) {
	for _, p := range awkwardPages() {
		if got, err := extract(p.page, p.contentType); got+"\n" != string(p.want) {
			t.Errorf("%s: got %v\n%s\nwant\n%s", p.file, err, got, p.want)
		}
	}
}
