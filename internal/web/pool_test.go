package web

import (
	"bytes"
	"compress/zlib"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// inAChild runs the rest of a test in a process of its own, since the workers that it leaves cannot be stopped.
func inAChild(t *testing.T) (isChild bool) {
	if os.Getenv("EVIDENCE_CHILD") != "" {
		return true
	}
	child := exec.Command(os.Args[0], "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), "EVIDENCE_CHILD=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%s", out)
	}
	return false
}

// Two documents within every limit keep both slow workers for many minutes. Meanwhile no application's selector runs.
func TestTwoDocumentsStopEverySelector(t *testing.T) {
	name := strings.Repeat("z_", 1_500_000)
	for kind, c := range map[string]struct {
		body string
		spec selector.Spec
	}{
		"control": {"a\n" + strings.Repeat("1\n", 80_000), selector.Spec{Format: selector.CSV, Path: "$[0].a"}},
		"CSV":     {strings.Repeat(" ", 7<<20) + "a\n" + strings.Repeat("1\n", 80_000), selector.Spec{Format: selector.CSV, Path: "$[0].a"}},
		"XPath":   {"<" + name + ">" + strings.Repeat("<b/>", 190_000) + "</" + name + ">", selector.Spec{Format: selector.XML, Path: "//b[normalize-space(name(/*)) = 'x']"}},
		"XML":     {"<a/>" + strings.Repeat("<!---->", 199_000), selector.Spec{Format: selector.XML, Path: "/a"}},
		"XMLRoot": {"<a><b/>" + strings.Repeat("x<!---->", 99_000) + "</a>", selector.Spec{Format: selector.XML, Path: "/a"}},
	} {
		t.Run(kind, func(t *testing.T) {
			if !inAChild(t) {
				return
			}
			took := known.CPU(func() { Parse(source.Request{Select: c.spec}, []byte(c.body), "") })
			if took > parseTimeout {
				t.Errorf("it takes %v of a processor", took)
			}
			f := internet(t, Config{}, func(dialled string, w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/robots.txt":
				case dialled == "agency.example":
					io.WriteString(w, `{"mag": 6.4}`)
				default:
					io.WriteString(w, c.body)
				}
			})
			var hostile sync.WaitGroup
			for _, address := range []string{"https://one.example/", "https://two.example/"} {
				hostile.Go(func() { f.Read(For(t.Context(), "stranger"), source.Request{URL: address, Select: c.spec}) })
			}
			hostile.Wait() // The stranger's two reads have ended, and it asks for no more.
			began := time.Now()
			page := f.Read(For(t.Context(), "insurer"), source.Request{URL: "https://agency.example/", Select: selector.Spec{Format: selector.JSON, Path: "$.mag"}})
			if page.Err() != nil {
				t.Errorf("another application's 12 bytes of JSON, after %s: %v", time.Since(began).Round(time.Second), page.Err())
			}
		})
	}
}

// pdfOf makes a file of so many pages, which all have the same drawing commands.
func pdfOf(pages int, commands string) string {
	var packed bytes.Buffer
	packer := zlib.NewWriter(&packed)
	io.WriteString(packer, commands)
	packer.Close()
	objects := []string{"<</Type/Catalog/Pages 2 0 R>>", "", "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
		fmt.Sprintf("<</Filter/FlateDecode/Length %d>>stream\n%s\nendstream", packed.Len(), &packed)}
	var kids string
	for range pages {
		objects = append(objects, "<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Resources<</Font<</F 3 0 R>>>>/Contents 4 0 R>>")
		kids += fmt.Sprintf("%d 0 R ", len(objects))
	}
	objects[1] = fmt.Sprintf("<</Type/Pages/Kids[%s]/Count %d>>", kids, pages)
	body, table := "%PDF-1.4\n", fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(body))
		body += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%s%strailer<</Size %d/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n", body, table, len(objects)+1, len(body))
}

// Two hostile applications can make a PDF give up, which is no fault of the page's. It takes about a minute.
func TestPDFThatWaitedTooLongIsCalledHopeless(t *testing.T) {
	known.Long(t)
	notice := pdfOf(1, "BT /F 12 Tf 50 700 Td (Correction: closed for 31 hours.) Tj ET\n")
	slow := pdfOf(500, strings.Repeat("q Q ", 2<<20))
	f := internet(t, Config{}, func(dialled string, w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/robots.txt":
		case dialled == "harbour.example":
			io.WriteString(w, notice)
		default:
			io.WriteString(w, slow)
		}
	})
	read := func(ctx context.Context, app, site string) source.Page {
		return f.Read(For(ctx, app), source.Request{URL: "https://" + site + ".example/notice.pdf"})
	}
	read(t.Context(), "control", "harbour") // PDFium is compiled for the first.
	ctx, stop := context.WithCancel(t.Context())
	var hostile sync.WaitGroup
	defer hostile.Wait()
	defer stop()
	for _, app := range []string{"one", "two"} {
		hostile.Go(func() { read(ctx, app, app) })
	}
	time.Sleep(2 * time.Second)
	if page := read(t.Context(), "insurer", "harbour"); page.Err() != nil && page.Reason != source.Busy {
		t.Errorf("behind two PDFs of %d bytes: %v, which blames the page", len(slow), page.Err())
	}
}
