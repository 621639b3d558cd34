package web

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Invariant: what is read of a pinned document follows from its bytes and its request alone. Its host may be a party, and could
// otherwise change the words by a header, by a redirect to an address that a model is shown, or by a style sheet or a frame.

func noFiles(string) ([]byte, string, error) { return nil, "", fs.ErrNotExist }

// readPinned takes the document from the first address that has it. If none has, the fault is that of its own.
func (f *Fetcher) readPinned(ctx context.Context, request source.Request, sending func()) source.Page {
	page := f.readCopy(ctx, request, request.URL, sending)
	for address := range strings.Lines(request.Copies) {
		if page.Outcome == source.Read {
			break
		}
		if other := f.readCopy(ctx, request, strings.TrimSpace(address), sending); other.Outcome == source.Read {
			page = other
		}
	}
	return page
}

func (f *Fetcher) readCopy(ctx context.Context, request source.Request, address string, sending func()) source.Page {
	d, err := f.download(ctx, address, sending)
	if err != nil {
		return f.failedDownload(request.URL, err)
	}
	defer d.release()
	if !d.hasPage() {
		page := pageOfStatus(request, d)
		if page.Outcome == source.Missing { // The document exists, whatever its host says, so this is no silence.
			return source.Failed(request.URL, source.Unreachable, "the pinned document is not there: "+page.Detail)
		}
		return page
	}
	mismatch := make(chan error, 1)
	err = f.work(ctx, d, slowLane, func(context.Context) { mismatch <- checkPin(request, d.body, f.maxBytes) })
	if err == nil {
		err = <-mismatch
	}
	if err != nil {
		f.copies.remove(d.address.String())
		return failure(request.URL, source.Unreadable, err)
	}
	d.contentType = ""
	return assemble(request, asPage, func(l *links) source.Page { return f.parseInPool(ctx, request, d, l) }, Files(noFiles).load).Page
}

// checkPin takes a body as it came or with gzip undone, which a site may have added for the journey.
func checkPin(request source.Request, body []byte, most int64) error {
	pin, _ := source.Pin(request.URL)
	digest := fmt.Sprintf("%x", sha256.Sum256(body))
	if digest != pin && isPacked(body) {
		if unpacked, err := gunzip(body, most+1); err == nil {
			digest = fmt.Sprintf("%x", sha256.Sum256(unpacked))
		}
	}
	if digest != pin {
		return source.OtherForm.Because("its SHA-256 is %s, and it is pinned to %s", digest, pin)
	}
	return nil
}
