package api_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
	"github.com/tallyhall/tallyhall/internal/sums/sumstest"
)

func (n *node) sums() *sums.Index {
	if n.index == nil {
		n.index, _ = sums.Open(new(sumstest.Memory)) // It is empty.
	}
	return n.index
}

func (n *node) Sums() *sums.View {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.unsummed {
		return new(node).sums().View()
	}
	return n.sums().View()
}

func (n *node) Among(seqs []uint64, visit func(uint64, *record.Result) bool) error {
	for _, seq := range seqs {
		n.mu.Lock()
		r := view.Result(n.ended[seq-1].question, record.Digest{})
		n.mu.Unlock()
		if !visit(seq, &r) {
			break
		}
	}
	return nil
}

func (n *node) seqsWhere(most int, wanted func(*certificate.Question) bool) (seqs []uint64, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range n.ended {
		if len(seqs) < most && wanted(e.question) {
			seqs = append(seqs, e.Seq)
		}
	}
	return seqs, nil
}

func (n *node) SeqsOfApp(app string, most int) ([]uint64, error) {
	return n.seqsWhere(most, func(q *certificate.Question) bool { return q.Owner == app || q.Submission.App == app })
}

func (n *node) SeqsOnContract(contract string, most int) ([]uint64, error) {
	return n.seqsWhere(most, func(q *certificate.Question) bool { return q.Contract == contract })
}

func (n *node) EndedBy(height uint64) (uint64, error) {
	seqs, err := n.seqsWhere(math.MaxInt, func(q *certificate.Question) bool { return q.Ended.Height <= height })
	return uint64(len(seqs)), err
}

// A market has two payers, whose policies have every sort of party, and claims in every state.
type market struct {
	*network
	tokens map[string]string // by reader
	holder string
	all    []client.Question
}

func newMarket(t *testing.T) *market {
	m, ctx := &market{network: newNetwork(t)}, t.Context()
	m.patientContract("unused")
	key, holders := client.NewHolder()
	m.holder, m.tokens = "holder:"+key, map[string]string{"acme": token, "rival": m.enrol("rival"), "broker": m.enrol("broker"), "holder": holders, "stranger": ""}
	for name, limit := range map[string]client.Limit{"by prefix": {Prefix: "acme-held"}, "by template": {Template: "patient"}} {
		limited, _, err := m.client().NewLimitedToken(ctx, strings.ReplaceAll(name, " ", "-"), limit, time.Time{})
		check(t, err)
		m.tokens[name] = limited
	}
	var asked [][2]string // owner and id
	for _, owner := range []string{"acme", "rival"} {
		for _, template := range []string{"port_closure", "patient"} {
			payer := m.clientWith(m.tokens[owner])
			for kind, p := range map[string]client.Policy{"own": {Currency: "EUR"}, "held": {Holder: key}, "named": {Askers: []string{"broker"}}, "public": {Public: owner == "rival"}} {
				p.ID, p.Params, p.Cover = owner+"-"+kind+"-"+template, []byte(kessa), always
				check(t, payer.Create(ctx, template, p))
				for i, asker := range []string{owner, cmp.Or(map[string]string{"held": "holder", "named": "broker"}[kind], owner)} {
					q, err := m.clientWith(m.tokens[asker]).Ask(ctx, p.ID, fmt.Sprint(p.ID, "-", i), nil)
					check(t, err)
					m.runUntil(q.ID, map[string]certificate.Status{"patient": certificate.Accepted, "port_closure": certificate.Final}[template])
					asked = append(asked, [2]string{owner, q.ID})
				}
			}
		}
	}
	m.say("")
	appealed := client.QuestionID("acme", "acme-own-patient-0")
	_, err := m.client().Appeal(ctx, appealed, "appeal", "")
	check(t, err)
	for _, id := range []string{appealed, m.ask("parked")} {
		m.run(id, func(q *kernel.Open) bool { return !q.Parked.IsZero() })
	}
	for _, q := range append(asked, [2]string{"acme", client.QuestionID("acme", "parked")}, [2]string{"acme", m.ask("in-memory")}) {
		var shown client.Question
		m.get(0, q[0], "/v1/questions/"+q[1], &shown)
		m.all = append(m.all, shown)
	}
	return m
}

func (m *market) get(node int, reader, target string, into any) {
	m.t.Helper()
	reply, text := m.curl(node, "GET "+target, "", map[bool]string{false: bearer(m.tokens[reader]), true: "Authorization: "}[reader == "stranger"])
	if reply.StatusCode != 200 || json.Unmarshal([]byte(text), into) != nil {
		m.t.Fatalf("%s as %s: %s", target, reader, text)
	}
}

// sees says, from a policy's name alone, whether a question belongs in a list with one of the three scopes.
func (m *market) sees(reader, scope string, q *client.Question) bool {
	kind, isNarrow := strings.Split(q.Contract+"-", "-")[1], scope == "" && reader != "stranger"
	switch {
	case reader == "by prefix":
		return strings.HasPrefix(q.Contract, "acme-held")
	case reader == "by template":
		return q.Owner == "acme" && q.Template == "patient"
	case reader == q.Owner || reader == q.App || reader == "holder" && q.App == m.holder:
		return true
	case reader == "holder" && kind == "held" || reader == "broker" && kind == "named":
		return !isNarrow
	}
	return kind == "public" && q.Owner == "rival" && (scope == "owner=*" || reader == "stranger")
}

func (m *market) filters() map[string]func(q *client.Question) bool {
	middle, closes := m.all[len(m.all)/2].AskedAt, m.all[10].AppealableUntil
	stamp := func(at time.Time) string { return at.Format(time.RFC3339Nano) }
	return map[string]func(q *client.Question) bool{
		"":                                   func(*client.Question) bool { return true },
		"status=pending":                     func(q *client.Question) bool { return q.Status == client.Pending },
		"status=accepted":                    func(q *client.Question) bool { return q.Status == client.Accepted },
		"status=ended":                       func(q *client.Question) bool { return q.Status.Ended() },
		"status=undetermined":                func(*client.Question) bool { return false },
		"outcome=awarded":                    func(q *client.Question) bool { return q.Award > 0 },
		"outcome=unresolved":                 func(*client.Question) bool { return false },
		"paid=true":                          func(q *client.Question) bool { return q.Paid > 0 },
		"disputed=true":                      func(q *client.Question) bool { return q.Disputed },
		"parked=true":                        func(q *client.Question) bool { return q.Parked != nil },
		"template=patient":                   func(q *client.Question) bool { return q.Template == "patient" },
		"app=broker":                         func(q *client.Question) bool { return q.App == "broker" },
		"app=" + m.holder:                    func(q *client.Question) bool { return q.App == m.holder },
		"except_app=" + m.holder:             func(q *client.Question) bool { return q.App != m.holder },
		"except_owners=acme":                 func(q *client.Question) bool { return q.Owner != "acme" },
		"key=acme-held-patient-0":            func(q *client.Question) bool { return q.Key == "acme-held-patient-0" },
		"key=acme-held-patient-1":            func(q *client.Question) bool { return q.Key == "acme-held-patient-1" },
		"key=acme-held-port_closure-1":       func(q *client.Question) bool { return q.Key == "acme-held-port_closure-1" },
		"key=rival-named-port_closure-1":     func(q *client.Question) bool { return q.Key == "rival-named-port_closure-1" },
		"asked_after=" + stamp(middle):       func(q *client.Question) bool { return !q.AskedAt.Before(middle) },
		"ended_before=" + stamp(middle):      func(q *client.Question) bool { return q.Status.Ended() && q.EndedAt.Before(middle) },
		"appealable_before=" + stamp(closes): func(q *client.Question) bool { return q.Appealable && q.AppealableUntil.Before(closes) },
	}
}

func TestEveryListAndTotalHasJustWhatItsReaderAndFilterPick(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m := newMarket(t)
		m.set(1, func(n *node) { n.unsummed = true })
		if census := m.nodes[0].hall.Census(); census.Shelved < 17 || census.Disputed != 1 {
			t.Fatalf("%+v", census)
		}
		for reader := range m.tokens {
			for _, scope := range []string{"", "named=true", "owner=*"} {
				for filter, picks := range m.filters() {
					want := slices.DeleteFunc(slices.Clone(m.all), func(q client.Question) bool { return !picks(&q) || !m.sees(reader, scope, &q) })
					for node := range 2 {
						m.compare(node, reader, scope+"&"+filter, want)
					}
				}
			}
		}
		for filter, picks := range m.filters() {
			for _, contract := range []string{"acme-held-patient", "acme-held-port_closure"} {
				m.compare(0, "acme", "contract="+contract+"&"+filter, slices.DeleteFunc(slices.Clone(m.all), func(q client.Question) bool { return !picks(&q) || q.Contract != contract }))
			}
		}
	})
}

func (m *market) compare(node int, reader, query string, want []client.Question) {
	time.Sleep(time.Second) // for the limits on requests
	wanted, wantedTotals := map[string]int{}, client.Totals{Awarded: new(big.Int), Paid: new(big.Int), Count: len(want)}
	for _, q := range want {
		wanted[q.ID], wantedTotals.Tokens = 1, wantedTotals.Tokens.Plus(q.Tokens)
		wantedTotals.AddSums(q.Currency, big.NewInt(q.Award), big.NewInt(q.Paid))
		for count, is := range map[*int]bool{
			&wantedTotals.Pending: q.Status == client.Pending, &wantedTotals.Accepted: q.Status == client.Accepted, &wantedTotals.Final: q.Status == client.Final,
			&wantedTotals.Disputed: q.Disputed, &wantedTotals.Parked: q.Parked != nil,
		} {
			*count += map[bool]int{true: 1}[is]
		}
	}
	listed := map[string]int{}
	for cursor, first := "", true; first || cursor != ""; first = false {
		var page client.QuestionList
		m.get(node, reader, "/v1/questions?limit=7&"+query+"&cursor="+cursor, &page)
		for _, q := range page.Questions {
			listed[q.ID]++
		}
		cursor = page.Next
	}
	var totals client.Totals
	m.get(node, reader, "/v1/questions/totals?"+query, &totals)
	got, _ := json.Marshal(totals)
	expected, _ := json.Marshal(wantedTotals)
	if !maps.Equal(listed, wanted) || string(got) != string(expected) {
		m.t.Errorf("%s, as %s at node %d: listed %d with totals %s; want %d with %s", query, reader, node, len(listed), got, len(wanted), expected)
	}
}

// A thriftyNode counts the results that it reads.
type thriftyNode struct {
	*node
	read int
}

func (n *thriftyNode) counting(visit func(uint64, *record.Result) bool) func(uint64, *record.Result) bool {
	return func(seq uint64, r *record.Result) bool { n.read++; return visit(seq, r) }
}

func (n *thriftyNode) Before(owner string, seq uint64, visit func(uint64, *record.Result) bool) error {
	return n.node.Before(owner, seq, n.counting(visit))
}

func (n *thriftyNode) Among(seqs []uint64, visit func(uint64, *record.Result) bool) error {
	return n.node.Among(seqs, n.counting(visit))
}

func (n *thriftyNode) OnContract(contract string, rank uint64, downward bool, visit func(uint64, *record.Result) bool) error {
	return n.node.OnContract(contract, rank, downward, n.counting(visit))
}

func TestAListReadsNoResultThatItDoesNotWant(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		small := n.enrol("small")
		check(t, n.clientWith(small).Create(t.Context(), "port_closure", client.Policy{ID: "own", Params: []byte(kessa), Cover: always}))
		q, err := n.clientWith(small).Ask(t.Context(), "own", "first", nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Final)
		n.runUntil(n.fill("kessa", 300, "{}", ""), certificate.Final)
		for target, want := range map[[2]string]int{
			{small, "questions"}: 1, {small, "questions?owner=*"}: 1, {small, "questions/totals"}: 0, {token, "questions/totals"}: 0, {token, "questions?key=kessa-7"}: 1,
			{token, "questions?status=undetermined"}: 0, {token, "questions?paid=true"}: 2, {token, "contracts/kessa/questions?paid=true"}: 2,
		} {
			thrifty := &thriftyNode{node: n.nodes[0]}
			n.expect(n.serve(api.New(thrifty.config, thrifty)), "GET /v1/"+target[1], "", 200, "", bearer(target[0]))
			if thrifty.read != want {
				t.Errorf("%s read %d results, and not %d", target[1], thrifty.read, want)
			}
		}
	})
}
