package pdf

import (
	"cmp"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

const (
	memoryPages = 2048 // of 64 KiB
	maxPages    = 500
)

// extract runs in the child, which exits at once, and so closes nothing.
func extract(r request) (d Document, err error) {
	library, err := start(r.Cache)
	if err != nil {
		return Document{}, err
	}
	opened, err := library.OpenDocument(&requests.OpenDocument{File: &r.File})
	if err != nil {
		return Document{}, err
	}
	pages, err := library.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: opened.Document})
	if err != nil {
		return Document{}, err
	}
	read := 0
	for ; read < min(pages.PageCount, maxPages) && len(d.Text) <= r.MaxText; read++ {
		text, onlyPictures, err := textOf(library, requests.Page{ByIndex: &requests.PageByIndex{Document: opened.Document, Index: read}})
		if err != nil {
			return Document{}, err
		}
		d.Text += text[:min(len(text), r.MaxText+1)] + "\n"
		d.Cut = d.Cut || onlyPictures
	}
	if strings.TrimSpace(d.Text) == "" {
		return Document{}, errors.New("it has no text, and may be a scan")
	}
	d.Cut = d.Cut || read < pages.PageCount
	d.Title, d.Created = property(library, opened.Document, "Title"), dateOf(property(library, opened.Document, "CreationDate"))
	return d, nil
}

func start(cacheFolder string) (pdfium.Pdfium, error) {
	config := wazero.NewRuntimeConfig().WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling).WithMemoryLimitPages(memoryPages)
	if cacheFolder != "" {
		if cache, err := wazero.NewCompilationCacheWithDir(cacheFolder); err == nil {
			config = config.WithCompilationCache(cache)
		}
	}
	pool, err := webassembly.Init(webassembly.Config{
		MaxTotal: 1, MaxIdle: 1, RuntimeConfig: config, Stdout: io.Discard, Stderr: io.Discard,
		FSConfig: wazero.NewFSConfig(), // Without this it would see the whole disk.
	})
	if err != nil {
		return nil, err
	}
	return pool.GetInstance(Timeout)
}

// textOf returns the text within a page's edges, since more can be hidden beyond them.
func textOf(library pdfium.Pdfium, page requests.Page) (text string, onlyPictures bool, err error) {
	box, err := library.FPDF_GetPageBoundingBox(&requests.FPDF_GetPageBoundingBox{Page: page})
	if err != nil {
		return "", false, err
	}
	loaded, err := library.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: page})
	if err != nil {
		return "", false, err
	}
	defer library.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: loaded.TextPage})
	within, textErr := library.FPDFText_GetBoundedText(&requests.FPDFText_GetBoundedText{
		TextPage: loaded.TextPage,
		Left:     float64(box.Rect.Left), Top: float64(box.Rect.Top), Right: float64(box.Rect.Right), Bottom: float64(box.Rect.Bottom),
	})
	objects, countErr := library.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: page})
	if err := cmp.Or(textErr, countErr); err != nil {
		return "", false, err
	}
	text = strings.TrimSpace(within.Text)
	return text, text == "" && objects.Count > 0, nil
}

func property(library pdfium.Pdfium, document references.FPDF_DOCUMENT, name string) string {
	const longest = 400
	p, err := library.FPDF_GetMetaText(&requests.FPDF_GetMetaText{Document: document, Tag: name})
	if err != nil {
		return ""
	}
	return p.Value[:min(len(p.Value), longest)]
}

// dateOf reads a date like D:20260102100405+01'00'.
func dateOf(text string) time.Time {
	text = strings.ReplaceAll(strings.TrimPrefix(text, "D:"), "'", "")
	for _, layout := range []string{"20060102150405-0700", "20060102150405", "20060102"} {
		if when, err := time.Parse(layout, text[:min(len(text), len(layout))]); err == nil {
			return when
		}
	}
	return time.Time{}
}
