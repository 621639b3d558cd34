package server

import (
	"bytes"
	"encoding/json"
	"sync"
)

// An envelope is the body of a request on either side of its material. It is most of the
// body, and the same in all calls about one template, so the latest few are decoded only once.
type envelope struct {
	before, after []byte
	instructions  string
}

type envelopes struct {
	mu    sync.RWMutex
	ring  [32]envelope
	added int
}

// read returns what a stub model understands of a request's body, and keeps no reference to that.
func (es *envelopes) read(body []byte) (prompt, bool) {
	instructions, material, ok := es.openKnown(body)
	if !ok {
		instructions, material, ok = es.open(body)
	}
	if !ok || len(body) > maxRequest {
		return prompt{}, false
	}
	p, ok := readPrompt(material)
	p.instructions, p.material = instructions, material
	return p, ok
}

func (es *envelopes) openKnown(body []byte) (instructions, material string, ok bool) {
	es.mu.RLock()
	defer es.mu.RUnlock()
	for _, e := range es.ring[:min(es.added, len(es.ring))] {
		rest, begins := bytes.CutPrefix(body, e.before)
		if !begins {
			continue
		}
		if inside, ends := bytes.CutSuffix(rest, e.after); ends && json.Unmarshal(inside, &material) == nil {
			return e.instructions, material, true
		}
	}
	return "", "", false
}

func (es *envelopes) open(body []byte) (instructions, material string, ok bool) {
	var request struct {
		Messages []struct{ Content json.RawMessage }
	}
	if json.Unmarshal(body, &request) != nil || len(request.Messages) == 0 {
		return "", "", false
	}
	last := request.Messages[len(request.Messages)-1].Content
	if json.Unmarshal(request.Messages[0].Content, &instructions) != nil || json.Unmarshal(last, &material) != nil {
		return "", "", false
	}
	if len(request.Messages) > 1 && bytes.Count(body, last) == 1 {
		before, after, _ := bytes.Cut(bytes.Clone(body), last)
		es.mu.Lock()
		defer es.mu.Unlock()
		es.ring[es.added%len(es.ring)] = envelope{before, after, instructions}
		es.added++
	}
	return instructions, material, true
}
