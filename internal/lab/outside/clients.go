package outside

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

const (
	place     = "outer-harbour"
	payout    = 1000
	incidents = 50   // of each kind
	maxClaims = 4000 // under way at once; further ones are not made
)

// Half of the claims go to the first contract. The last is asked about news that keeps
// changing, so that appeals are won. Only one pays once for an incident: the others pay
// every time, so that their cover runs out, and the order of settling shows in what is paid.
var contracts = []string{"busy", "calm-1", "calm-2", paysOnce, "shifting"}

const paysOnce = "calm-3"

var incidentRule = regexp.MustCompile(`(?m)^incident: .*$`)

// clients are the applications of one run.
type clients struct {
	*recorder
	app   string
	world *server.Server

	unanswered atomic.Int64 // claims that are still being asked

	mu     sync.Mutex
	keys   []string        // all that were ever sent
	placed map[spot]string // the question that was last seen there
}

type spot struct {
	contract string
	position int
}

// prepare tells the world its news, and creates the contracts. The name of an
// incident says what is true of it, which no validator can make use of.
func (c *clients) prepare(ctx context.Context, sites []string, cover int64) error {
	for i := range incidents {
		for _, story := range []server.Story{
			{Incident: fmt.Sprint("long-", i), Facts: &server.Facts{Hours: float64(70 + i)}},
			{Incident: fmt.Sprint("short-", i), Facts: &server.Facts{Hours: float64(5 + i/2)}},
			{Incident: fmt.Sprint("unclear-", i), Facts: &server.Facts{Hours: 60}, Other: &server.Facts{Hours: 30}, Status: "ambiguous"},
		} {
			story.Place = place
			if err := c.world.Post(story); err != nil {
				return err
			}
		}
	}
	type object = map[string]any
	create := func(path string, body object) error {
		text, _ := json.Marshal(body)
		if e := c.insist(ctx, Exchange{Kind: Setup, Path: path, Body: string(text)}); !e.ok() {
			return fmt.Errorf("set up: %v", e)
		}
		return nil
	}
	var creating errgroup.Group
	for _, id := range contracts {
		source := strings.Replace(string(examples.Source("port_closure")), "name: port_closure", "name: "+templateOf(id), 1)
		if id != paysOnce {
			source = incidentRule.ReplaceAllString(source, "pays: every_time")
		}
		creating.Go(func() error {
			if err := create("/v1/templates", object{"source": source}); err != nil {
				return err
			}
			params := object{"sites": sites, "place": place, "threshold_hours": 48, "payout": payout, "cover": cover}
			return create("/v1/contracts", object{"template": templateOf(id), "id": id, "params": params, "cover": object{"from": "1990-01-01T00:00:00Z"}})
		})
	}
	return creating.Wait()
}

func templateOf(contract string) string { return "port_" + strings.ReplaceAll(contract, "-", "_") }

// shiftNews keeps changing one story between paying and not.
func (c *clients) shiftNews(ctx context.Context) {
	for hours := 20.0; ctx.Err() == nil; hours = 100 - hours {
		c.world.Post(server.Story{Place: place, Incident: "shifting", Facts: &server.Facts{Hours: hours}}) // it is well formed
		rest(ctx, 15*time.Second)
	}
}

// A pace is how hard the clients press.
type pace struct {
	rate int // claims a second

	// If it is set, nobody new comes while so many wait for their first definite reply. Clients send again whatever
	// gets none, so on a machine that cannot keep up with the rate they would otherwise leave the nodes no time for anything else.
	mostUnanswered int64
}

// load makes claims at a steady rate until asking ends, and then waits for
// them until ctx does. Bystanders read old questions and contracts meanwhile.
func (c *clients) load(ctx, asking context.Context, pace pace) {
	var claims errgroup.Group
	claims.SetLimit(maxClaims)
	claims.Go(func() error { c.follow(asking); return nil })
	ticks := time.NewTicker(time.Second / time.Duration(pace.rate))
	defer ticks.Stop()
	for n := 0; asking.Err() == nil; n++ {
		<-ticks.C
		for pace.mostUnanswered > 0 && c.unanswered.Load() >= pace.mostUnanswered && asking.Err() == nil {
			<-ticks.C
		}
		claims.TryGo(func() error { c.claim(ctx, fmt.Sprint("claim-", n)); return nil })
		claims.TryGo(func() error { c.browse(ctx); return nil })
	}
	claims.Wait()
}

// made counts the claims so far.
func (c *clients) made() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.keys)
}

func chance(p float64) bool { return rand.Float64() < p }

func anyAsk(key string) Exchange {
	contract, incident := contracts[0], fmt.Sprint("long-", rand.IntN(incidents))
	if chance(0.5) {
		contract = contracts[1+rand.IntN(len(contracts)-1)]
	}
	switch {
	case contract == "shifting" && chance(0.3):
		incident = "shifting"
	case contract == "calm-1" && chance(0.1):
		incident = fmt.Sprint("unclear-", rand.IntN(incidents))
	case chance(0.5):
		incident = fmt.Sprint("short-", rand.IntN(incidents))
	}
	body := fmt.Sprintf(`{"args":{"incident":%q},"statement":"Ship %d was held up.","salt":"%032x"}`, incident, rand.Uint32(), rand.Uint64())
	return Exchange{Kind: Ask, Subject: contract, Path: "/v1/contracts/" + contract + "/questions", Key: key, Body: body}
}

// misask names no contract, or has arguments that the template lacks.
func misask(key string) Exchange {
	contract, body := "no-such", `{"args":{}}`
	if chance(0.5) {
		contract, body = contracts[0], `{"args":{"no_such":1}}`
	}
	return Exchange{Kind: Misask, Subject: contract, Path: "/v1/contracts/" + contract + "/questions", Key: key, Body: body}
}

func batchOf(asks ...Exchange) Exchange {
	var rows []string
	for _, ask := range asks {
		rows = append(rows, fmt.Sprintf(`{"contract":%q,"key":%q,%s`, ask.Subject, ask.Key, ask.Body[1:]))
	}
	return Exchange{Kind: Batch, Path: "/v1/questions", Body: `{"questions":[` + strings.Join(rows, ",") + `]}`}
}

// claim is one careless claimant, who follows a question from node to node.
func (c *clients) claim(ctx context.Context, key string) {
	c.mu.Lock()
	c.keys = append(c.keys, key)
	c.mu.Unlock()

	ask, id := anyAsk(key), questionID(c.app, key)
	var aside sync.WaitGroup
	defer aside.Wait()
	c.unanswered.Add(1)
	switch roll := rand.Float64(); {
	case roll < 0.05: // gives up after one try
		c.anywhere(ctx, ask)
		c.unanswered.Add(-1)
		return
	case roll < 0.10: // races itself
		aside.Go(func() { c.insist(ctx, ask) })
	case roll < 0.15: // races another use of the key
		aside.Go(func() { c.insist(ctx, anyAsk(key)) })
	case roll < 0.25: // first tries a batch, with a bad row and a repeated one
		c.anywhere(ctx, batchOf(ask, misask(key+"-bad"), ask))
	case roll < 0.28: // first gets it wrong, which must not use up the key
		c.anywhere(ctx, misask(key))
	}
	c.insist(ctx, ask)
	c.unanswered.Add(-1)

	appeals, appealed := chance(0.08) || strings.Contains(ask.Body, "shifting"), false
	var q question
	for !q.ended() && rest(ctx, rand.N(2*time.Second)) {
		// The second look follows the first at once, as a node that lags would be caught.
		c.read(ctx, id, []string{"", "?wait=accepted&timeout=3s", "?wait=final&timeout=3s"}[rand.IntN(3)])
		if chance(0.1) {
			q = parse[question](c.anywhere(ctx, ask).Reply)
		} else {
			q = c.read(ctx, id, "")
		}
		if appeals && !appealed && q.Status == "accepted" {
			appealed = true
			aside.Go(func() { c.appeal(ctx, id, key) })
		}
	}

	c.mu.Lock()
	ahead := c.placed[spot{q.Contract, q.Position - 1}]
	c.mu.Unlock()
	switch roll := rand.Float64(); {
	case roll < 0.05:
		c.appeal(ctx, id, key+"-late")
	case roll < 0.50 && appealed:
		c.appeal(ctx, id, key)
	case roll < 0.15:
		c.anywhere(ctx, anyAsk(key))
	case roll < 0.40:
		c.anywhere(ctx, stateOf(q.Contract))
	case roll < 0.70 && ahead != "":
		c.read(ctx, ahead, "")
	default:
		c.read(ctx, id, "")
	}
}

func (c *clients) browse(ctx context.Context) {
	key := fmt.Sprint("claim-", rand.IntN(c.made()+10)) // a few are yet to be asked
	switch roll, contract := rand.Float64(), contracts[rand.IntN(len(contracts))]; {
	case roll < 0.2:
		c.anywhere(ctx, stateOf(contract))
	case roll < 0.3:
		c.anywhere(ctx, Exchange{Kind: List, Subject: contract, Path: "/v1/contracts/" + contract + "/questions?status=open&limit=10"})
	default:
		c.read(ctx, questionID(c.app, key), "")
	}
	if chance(0.1) { // One node says what the epoch is, and another is asked for that or the next.
		status := parse[nodeStatus](c.anywhere(ctx, Exchange{Kind: Status, Path: "/v1/status"}).Reply)
		c.anywhere(ctx, epochOf(status.Epoch+rand.IntN(2)))
		c.anywhere(ctx, Exchange{Kind: Standings, Path: "/v1/validators"})
	}
}

// follow reads the stream of results, from another node every two seconds.
func (c *clients) follow(ctx context.Context) {
	for after := 0; rest(ctx, 100*time.Millisecond); {
		briefly, cancel := context.WithTimeout(ctx, 2*time.Second)
		for _, event := range events(c.anywhere(briefly, Exchange{Kind: Events, Path: fmt.Sprint("/v1/events?types=question.final,question.undetermined&after=", after)}).Reply) {
			after = event.Seq
		}
		cancel()
	}
}

func (c *clients) read(ctx context.Context, id, query string) question {
	q := parse[question](c.anywhere(ctx, Exchange{Kind: Read, Subject: id, Path: "/v1/questions/" + id + query}).Reply)
	c.mu.Lock()
	defer c.mu.Unlock()
	if q.Position > 0 {
		c.placed[spot{q.Contract, q.Position}] = id
	}
	return q
}

func (c *clients) appeal(ctx context.Context, id, key string) {
	c.insist(ctx, Exchange{Kind: Appeal, Subject: id, Path: "/v1/questions/" + id + "/appeals", Key: "appeal-" + key, Body: `{"reason":"I doubt it.","salt":"00112233445566778899aabbccddeeff"}`})
}

func stateOf(contract string) Exchange {
	return Exchange{Kind: State, Subject: contract, Path: "/v1/contracts/" + contract}
}

func epochOf(number int) Exchange {
	return Exchange{Kind: Epoch, Subject: fmt.Sprint(number), Path: fmt.Sprint("/v1/epochs/", number)}
}

func (c *clients) handIn(ctx context.Context, number int, document []byte) *Exchange {
	body, _ := json.Marshal(map[string][]byte{"document": document})
	return c.insist(ctx, Exchange{Kind: HandIn, Subject: fmt.Sprint(number), Path: "/v1/epochs", Body: string(body)})
}

// sweep asks the healed network for the end and the votes of every question,
// and then asks every node for all that it holds.
func (c *clients) sweep(ctx context.Context) {
	var sweeping errgroup.Group
	sweeping.SetLimit(128)
	for _, key := range c.keys {
		sweeping.Go(func() error {
			id := questionID(c.app, key)
			read := Exchange{Kind: Read, Subject: id, Path: "/v1/questions/" + id + "?wait=final&timeout=5s"}
			for e := c.insist(ctx, read); e.Status == http.StatusOK; e = c.insist(ctx, read) {
				if parse[question](e.Reply).ended() {
					c.insist(ctx, Exchange{Kind: Votes, Subject: id, Path: "/v1/questions/" + id + "/record"})
					break
				}
			}
			return nil
		})
	}
	sweeping.Wait()
	for _, node := range c.listed {
		sweeping.Go(func() error { c.empty(ctx, node); return nil })
	}
	sweeping.Wait()
}

// empty reads a node's contracts, which it serves only when it has caught up,
// and then its epochs and its history.
func (c *clients) empty(ctx context.Context, node int) {
	demand := func(e Exchange) *Exchange { return c.demand(ctx, node, e) }
	for _, contract := range contracts {
		demand(stateOf(contract))
	}
	for number := range 1 + parse[nodeStatus](demand(Exchange{Kind: Status, Path: "/v1/status"}).Reply).Epoch {
		demand(epochOf(number))
	}
	for after := 0; ; {
		page := parse[historyPage](demand(Exchange{Kind: History, Path: fmt.Sprint("/v1/history?detail=proofs&limit=500&after=", after)}).Reply)
		if after = page.Next; len(page.Ended) == 0 {
			return
		}
	}
}
