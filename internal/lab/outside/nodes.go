package outside

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// checkRefusals looks at the asks that were turned away. That a bad one changed
// nothing follows from checkKeys, since its key is then used for a good one.
func (c *checker) checkRefusals() {
	type holding struct {
		node    int
		request string
	}
	since := map[holding]*Exchange{}
	for _, sights := range c.sights {
		for _, s := range sights {
			if h := (holding{s.in.Node, s.Request}); since[h] == nil {
				since[h] = s.in
			}
		}
	}
	for _, e := range c.Exchanges {
		if e.Kind == Misask && e.Status != 0 {
			c.expect(Refusals, !e.ok(), "a bad ask was taken", e)
		} else if e.Kind == Ask && e.Status == http.StatusTooManyRequests {
			had := since[holding{e.Node, requestDigest(c.App, e)}]
			c.expect(Refusals, had == nil || had.Got > e.Sent, "too busy for a question that it had", had, e)
		}
	}
}

// checkCuts looks at the requests that a node got and answered while it could
// put no nonce on the log.
func (c *checker) checkCuts() {
	firstSent := map[string]time.Duration{} // by question
	for _, e := range c.Exchanges {
		if id := questionID(c.App, e.Key); e.Kind == Ask && (firstSent[id] == 0 || e.Sent < firstSent[id]) {
			firstSent[id] = e.Sent
		}
	}
	for _, cut := range c.Cuts {
		served := map[int][]glimpse{} // by node: how many results it has, since they are stored in order
		for _, e := range c.Exchanges {
			if !slices.Contains(cut.Nodes, e.Node) || e.Sent < cut.From || e.Got > cut.Until || e.Status == 0 {
				continue
			}
			switch q := parse[question](e.Reply); {
			case e.Kind == Read && q.ended():
				c.Seen["results served by a node that was cut off"]++
				served[e.Node] = append(served[e.Node], glimpse{c.seqs[e.Subject], unbounded, e})
			case e.Kind == Read || e.Kind == State || e.Kind == List:
				c.expect(CutOff, e.Status == http.StatusServiceUnavailable, "it could not know", e)
				if seq := c.seqs[e.Subject]; seq > 0 {
					served[e.Node] = append(served[e.Node], glimpse{0, seq - 1, e})
				}
			case e.Kind == Ask && !cut.OneWay && firstSent[questionID(c.App, e.Key)] > cut.From:
				c.expect(CutOff, !e.ok(), "it acknowledged what it could not have seen on the log", e)
			}
		}
		for _, glimpses := range served {
			c.neverFalls(CutOff, "it served a result, and then not an earlier one", glimpses)
		}
	}
}

func (c *checker) checkStops() {
	for _, s := range c.Stops {
		want := Stop{Dir: s.Dir, Code: -1, Shares: 1}
		if s.Removed {
			want = Stop{Dir: s.Dir, Removed: true, Code: exitRemoved}
		}
		c.expect(Operable, s == want, fmt.Sprintf("found %+v", s))
	}
}
