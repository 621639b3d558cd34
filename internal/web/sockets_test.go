package web

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestSheetsTakeOnlySoManySockets(t *testing.T) {
	const sheets, allowed = 20, 4
	f := fetcher(t, Config{AllowPrivate: true, Rate: 1000, Timeout: config.Duration(time.Minute)})
	f.sockets.free = 2 * allowed
	var open atomic.Int32
	site := host(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, ".css") {
			var links string
			for i := range sheets {
				links += fmt.Sprintf(`<link rel=stylesheet href="%s-%d.css">`, r.URL.Path, i)
			}
			fmt.Fprint(w, wholePage(links, struckReport))
			return
		}
		defer open.Add(-1)
		if n := open.Add(1); n > allowed {
			t.Errorf("%d sheets are being fetched at once", n)
		}
		time.Sleep(300 * time.Millisecond)
	})
	var reads sync.WaitGroup
	for _, page := range []string{"/a", "/b"} {
		reads.Go(func() {
			if got := f.Read(t.Context(), source.Request{URL: site.URL + page}); got.Outcome != source.Read && got.Reason != source.Busy && !got.NoTurn {
				t.Errorf("the site is blamed: %v", got.Err())
			}
		})
	}
	reads.Wait()
	if f.sockets.free != 2*allowed {
		t.Errorf("%d are free afterward", f.sockets.free)
	}
}
