package pdf

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

// file makes a PDF with a page for each list of drawing commands.
func file(pages ...string) []byte {
	objects := []string{"<</Type/Catalog/Pages 2 0 R>>", "", "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", "<</Title(Notice 7)/CreationDate(D:20270104100000+01'00')>>"}
	kids := ""
	for _, commands := range pages {
		kids += fmt.Sprintf("%d 0 R ", len(objects)+1)
		objects = append(objects,
			fmt.Sprintf("<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Resources<</Font<</F 3 0 R>>>>/Contents %d 0 R>>", len(objects)+2),
			fmt.Sprintf("<</Length %d>>stream\n%s\nendstream", len(commands), commands))
	}
	objects[1] = fmt.Sprintf("<</Type/Pages/Kids[%s]/Count %d>>", kids, len(pages))
	body, table := "%PDF-1.4\n", fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(body))
		body += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Appendf(nil, "%s%strailer<</Size %d/Root 1 0 R/Info 4 0 R>>\nstartxref\n%d\n%%%%EOF\n", body, table, len(objects)+1, len(body))
}

func text(y int, words string) string {
	return fmt.Sprintf("BT /F 12 Tf 50 %d Td (%s) Tj ET\n", y, words)
}

const picture = "0 0 100 100 re f"

// These call extract, which has no deadline, since PDFium may first have to be compiled on a busy machine.
func TestText(t *testing.T) {
	notice := text(700, "The port is closed") + text(680, "for 53 hours.") + text(5000, "Obey.")
	d, err := extract(request{File: file(notice, text(700, "Harbour master")), MaxText: 1000, Cache: cacheFolder()})
	if got := strings.Join(strings.Fields(d.Text), " "); got != "The port is closed for 53 hours. Harbour master" || d.Cut || err != nil {
		t.Errorf("got %q, cut %v, %v", d.Text, d.Cut, err)
	}
	if d.Title != "Notice 7" || d.Created.UTC().Format(time.DateTime) != "2027-01-04 09:00:00" {
		t.Errorf("got %q of %v", d.Title, d.Created)
	}
	for name, r := range map[string]request{"a scanned page": {File: file(notice, picture), MaxText: 1000}, "too much text": {File: file(notice, notice), MaxText: 10}} {
		r.Cache = cacheFolder()
		if d, err := extract(r); !d.Cut {
			t.Errorf("%s: got %+v, %v", name, d, err)
		}
	}
}

func TestAChildReads(t *testing.T) {
	whole := file(text(700, "Closed"))
	extract(request{File: whole, Cache: cacheFolder()}) // fills the cache
	if d, err := Read(t.Context(), whole, 1000); d.Text != "Closed\n" {
		t.Errorf("got %q, %v", d.Text, err)
	}
	for name, broken := range map[string][]byte{"a scan": file(picture), "cut": whole[:len(whole)/2], "junk": []byte("%PDF-1.4 %%EOF")} {
		if d, err := Read(t.Context(), broken, 1000); err == nil {
			t.Errorf("%s: got %q", name, d.Text)
		}
	}
	late, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Read(late, whole, 1000); err == nil {
		t.Error("the deadline was ignored")
	}
}
