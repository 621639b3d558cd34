package server

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// A Reply is a stub model's reading, word for word. The log holds no agreeing
// voter's answer, so only the world can show how differently they were worded.
type Reply struct {
	Reader   int    `json:"reader"`
	Place    string `json:"place"`
	Incident string `json:"incident"`
	Site     string `json:"site,omitempty"` // if it read only one
	Text     string `json:"text"`
}

// recentReplies is a ring, in which the newest reply replaces the oldest.
type recentReplies struct {
	mu    sync.Mutex
	ring  [1024]Reply
	added int
}

func (rr *recentReplies) add(reader int, pages []reading, text string, flaw world.Flaw) {
	reply := Reply{Reader: reader, Place: pages[0].Place, Incident: pages[0].Name, Text: flaw.Spoil(text)}
	if len(pages) == 1 {
		reply.Site = pages[0].Site
	}
	rr.mu.Lock()
	defer rr.mu.Unlock()
	rr.ring[rr.added%len(rr.ring)] = reply
	rr.added++
}

// Replies returns the recent readings about a place, or about all if it is "", oldest first.
func (s *Server) Replies(place string) []Reply {
	rr, replies := &s.recent, []Reply{}
	rr.mu.Lock()
	defer rr.mu.Unlock()
	for i := max(0, rr.added-len(rr.ring)); i < rr.added; i++ {
		if reply := rr.ring[i%len(rr.ring)]; place == "" || reply.Place == place {
			replies = append(replies, reply)
		}
	}
	return replies
}
