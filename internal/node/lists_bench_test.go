package node_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Two networks of four real validators, one with ten times the other's history, answer the first page of each list in turn.
// The larger takes 3 GB of the temporary directory, and some minutes to make:
//
//	CGO_ENABLED=0 go test ./internal/node -run - -bench Lists -timeout 1h
func BenchmarkLists(b *testing.B) {
	both := []*aged{newAged(b, *agedResults/10), newAged(b, *agedResults)}
	tokens := []map[string]string{both[0].readers(), both[1].readers()}
	fmt.Printf("%-74s %s\n", "", "for each size: the median and the worst of 5, in ms, and what came back")
	for _, read := range agedReads {
		reader, target, _ := strings.Cut(read, " ")
		var took [2][]time.Duration
		var said [2]string
		for range 5 {
			for i, n := range both {
				took[i] = append(took[i], n.timeRead(tokens[i][reader], n.fillIn(target), &said[i]))
			}
		}
		fmt.Printf("%-74s %s %-20s %s %s\n", read, spread(took[0]), said[0], spread(took[1]), said[1])
	}
}

// Each is a reader, and what it asks for. The first shows how long any list waits for the log.
var agedReads = []string{
	"payer questions?status=pending",
	"small questions", "small questions?owner=*", "small questions?named=true", "small questions/totals", "small contracts", "small history", "small events/page", "small audit",
	"stranger questions", "stranger questions/totals", "stranger contracts",
	"payer questions", "payer questions?status=undetermined", "payer questions?cause=fault", "payer questions?outcome=unresolved", "payer questions?outcome=inconclusive",
	"payer questions?paid=true", "payer questions?to_retry=true", "payer questions?template=other", "payer questions?except_app=APP",
	"payer questions?key=old-100", "payer questions?key=old-110", "payer questions?key=none", "payer questions?app=HOLDER",
	"payer questions?ended_before=THEN", "payer questions?asked_before=THEN", "payer questions?disputed=true", "payer questions?parked=true",
	"payer questions?contract=busy-0", "payer questions?contract=busy-0&status=undetermined", "payer contracts/busy-0/questions", "payer contracts/busy-0/questions?outcome=unresolved",
	"payer questions/totals", "payer questions/totals?paid=true", "payer questions/totals?outcome=denied", "payer questions/totals?key=old-110",
	"payer questions/totals?ended_after=THEN", "payer questions/totals?asked_after=THEN", "payer questions/totals?to_retry=true",
	"payer questions/totals?contract=rare-3", "payer questions/totals?contract=busy-0",
	"prefix questions", "prefix questions/totals", "prefix contracts", "template questions", "template questions/totals",
	"payer search?q=old-110", "payer search?q=nothing", "payer overview", "payer audit?from=THEN", "payer history", "payer events/page", "payer contracts",
	"payer validators/timesheet", "payer dissents?validator=0", "payer account/spending",
}

// readers returns a token for each of them.
func (n *aged) readers() map[string]string {
	n.report("its API is at %s", n.Cluster.Nodes[0].URL)
	seed := record.Hash("small")
	secret := ed25519.NewKeyFromSeed(seed[:])
	n.must(n.Client.Enrol(n.ctx, client.Application{Name: smallApp, Key: secret.Public().(ed25519.PublicKey), Allowance: 10}))
	tokens := map[string]string{"payer": n.Info.Token, "small": record.Token(smallApp, secret)}
	for name, limit := range map[string]client.Limit{"prefix": {Prefix: "rare-"}, "template": {Template: "port_closure"}} {
		token, _, err := n.Client.NewLimitedToken(n.ctx, fmt.Sprint(name, time.Now().Unix()), limit, time.Time{})
		n.must(err)
		tokens[name] = token
	}
	return tokens
}

func (n *aged) fillIn(target string) string {
	then := time.Now().AddDate(0, 0, -agedDays/2).UTC().Format(time.RFC3339)
	return strings.NewReplacer("APP", n.Info.App, "HOLDER", holderOf("policy-2"), "THEN", then).Replace(target)
}

func (n *network) timeRead(token, target string, said *string) time.Duration {
	request, err := http.NewRequestWithContext(n.ctx, http.MethodGet, n.Cluster.Nodes[0].URL+"/v1/"+target, nil)
	n.must(err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	began := time.Now()
	reply, err := http.DefaultClient.Do(request)
	n.must(err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	took := time.Since(began)
	n.must(err)
	var page struct {
		Count                               int
		Questions, Contracts, Ended, Events []json.RawMessage
		Next                                json.RawMessage
	}
	_ = json.Unmarshal(body, &page) // It is only for show.
	*said = fmt.Sprint(cmp.Or(page.Count, len(page.Questions), len(page.Contracts), len(page.Ended), len(page.Events)))
	if reply.StatusCode != http.StatusOK {
		*said = reply.Status
	} else if page.Next != nil {
		*said += " and more"
	}
	return took
}

func spread(took []time.Duration) string {
	slices.Sort(took)
	return fmt.Sprintf("%5d %5d", took[len(took)/2].Milliseconds(), took[len(took)-1].Milliseconds())
}
