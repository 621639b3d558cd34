package server

import (
	"net/http"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/stubmodel"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// AddSaved puts saved pages on the world's web, in front of its own, for
// templates that it knows nothing of. Call it before the server serves.
func (s *Server) AddSaved(pages saved.Pages) { s.saved = append(s.saved, pages...) }

// savedFile lets a page that was fetched by https stand in for its http form, since the world speaks only that.
func (s *Server) savedFile(address string) (body []byte, contentType string, err error) {
	body, contentType, err = s.saved.File(address)
	if rest, plain := strings.CutPrefix(address, "http://"); err != nil && plain {
		return s.saved.File("https://" + rest)
	}
	return body, contentType, err
}

func (s *Server) serveSaved(w http.ResponseWriter, r *http.Request) (served bool) {
	if s.saved == nil {
		return false
	}
	body, contentType, err := s.savedFile("http://" + r.Host + r.URL.RequestURI())
	if err != nil {
		return false
	}
	w.Header()["Content-Type"] = []string{contentType} // also if empty, lest a charset be guessed
	w.Write(body)
	return true
}

// skims reports whether a prompt is in words that the world did not write.
func (s *Server) skims(p prompt) bool {
	switch {
	case s.saved == nil:
		return false
	case p.compares:
		_, first := world.CauseOf(p.first)
		_, second := world.CauseOf(p.second)
		return !first && !second
	case len(p.pages) == 0:
		return false
	}
	_, _, err := s.savedFile(p.url)
	return p.foreign || err == nil || stubmodel.IsOneOff(p.instructions)
}

// skim has a reader's usual delays and faults, but not its mistakes.
func (s *Server) skim(reader int, nonce uint64, p prompt) (string, world.Flaw, time.Duration) {
	call := s.world.Model(reader).Judge(nonce, true)
	text, err := stubmodel.Model(reader).Answer(p.instructions, p.material)
	if err != nil {
		text = err.Error()
	}
	return text, call.Flaw, call.Latency
}
