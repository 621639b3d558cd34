package order

import "slices"

// A peer is sent only what it can use at the height where it last said that it was. But a proposer that does not wait is done before its peers
// can say that they have reached its height. Between regions their word, and then the proposal, would be two crossings where one will do.
//
// So a first round's proposal and outline also go to the peers that are one height behind. Such a peer has just been sent the votes that end
// its height. It keeps the two frames unread, one of each kind for each link, and takes them up as soon as it has moved on.

func mayGoEarly(f frame) bool {
	return f.at().round == 0 && (f.kind() == kindProposal || f.kind() == kindOutline)
}

// fill gives a cached item its frame.
func (s *heightCache) fill(it *item, f frame) {
	if it.frame = f; mayGoEarly(f) {
		s.opening = append(s.opening, it)
	}
}

// dueEarly returns the frames of the open height that a peer at the last one lacks. The caller holds mu.
func (g *gossip) dueEarly(p *peer) (frames [][]byte) {
	for _, it := range g.open.opening {
		if p.at.height > 0 && p.at.height+1 == g.open.height && !slices.Contains(it.holders, p) {
			frames, it.holders = append(frames, it.frame), append(it.holders, p)
		}
	}
	return frames
}

// keepEarly reports whether a frame has come a height early, and keeps it if so.
func (g *gossip) keepEarly(p *peer, f frame) bool {
	if !mayGoEarly(f) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if f.at().height != g.progress.get().height+1 {
		return false
	}
	if p.early == nil {
		p.early = map[kind]frame{}
	}
	p.early[f.kind()] = f
	return true
}

// takeEarly acts on those frames as if they had just come. Call it once [progress] shows a new height.
func (g *gossip) takeEarly() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.peers {
		if len(p.early) > 0 {
			go g.receiveAll(p, p.early[kindOutline], p.early[kindProposal])
			clear(p.early)
		}
	}
}

// receiveAll skips the frames that are nil. Junk costs the peer its link, as it would have when it came.
func (g *gossip) receiveAll(p *peer, frames ...frame) {
	for _, f := range slices.DeleteFunc(frames, func(f frame) bool { return f == nil }) {
		if err := blamePanic(func() error { _, err := g.receive(p, f); return err }); err != nil {
			g.conduct.judge(p.link, err)
			p.link.Close()
			return
		}
	}
}
