//go:build !race

package hall_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// costly returns a template that spends about 5 ms at the place given: "require" or "prompt".
func costly(name, where string) []byte {
	list := "[" + strings.Repeat("1,", 44) + "1]"
	loop := list + ".all(a, " + list + ".all(b, a + b > 0))"
	source := "name: " + name + "\nsources: '[\"http://a.example\"]'\nanswer: {a: bool}\nequivalence: {a: exact}\naward: '0'\n"
	if where == "prompt" {
		return []byte(source + "prompt: '" + strings.Repeat("{{"+loop+"}}", 3) + "'\n")
	}
	return fmt.Appendf(nil, "%sprompt: p\nrequire: {a: '%[2]s', b: '%[2]s', c: '%[2]s'}\n", source, loop)
}

func (s *stage) mustTake(r record.Request) {
	s.t.Helper()
	s.request(r)
	if refusal := s.step().Replies[0].Refusal; refusal != nil {
		s.t.Fatal(refusal)
	}
}

// flood has one validator carry n requests in a block, and counts the replies by their refusal.
func (s *stage) flood(carrier record.Validator, n int, request func(i int) record.Request) map[hall.RefusalCode]int {
	var records record.Records
	for i := range n {
		records.Requests = append(records.Requests, request(i))
	}
	s.say(carrier, records)
	codes, began := map[hall.RefusalCode]int{}, time.Now()
	for _, reply := range s.step().Replies {
		if reply.Refusal == nil {
			codes[0]++
		} else {
			codes[reply.Refusal.Code]++
		}
	}
	s.t.Logf("%d requests took %v: %v", n, time.Since(began), codes)
	return codes
}

func policies(prefix string, n int) []byte {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprintf(`{"id":"%s%d","params":{}}`, prefix, i)
	}
	return []byte("[" + strings.Join(list, ",") + "]")
}

func TestAttackOneRequestForManyCostlyPolicies(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 4))
	s.mustTake(record.Request{Kind: record.Publish, App: "stranger", Body: costly("slow", "require")})
	create := record.Request{Kind: record.Create, App: "stranger", Subject: "slow", Body: policies("p", 9000)}
	if s.flood(0, 1, func(int) record.Request { return create })[hall.Invalid] != 1 {
		t.Error("the hall worked through them all")
	}
	create.Body = policies("p", 20)
	s.mustTake(create)
}

func TestAttackAFloodOfCostlyQuestions(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 4))
	s.create("kessa", 1000, nil)
	s.mustTake(record.Request{Kind: record.Publish, App: "stranger", Body: costly("slow", "prompt")})
	s.mustTake(record.Request{Kind: record.Create, App: "stranger", Subject: "slow", Body: policies("p", 1)})
	ask := func(i int) record.Request {
		return record.Request{Kind: record.Ask, App: "stranger", Key: fmt.Sprint(i), Subject: "p0", Body: []byte("{}")}
	}
	if codes := s.flood(0, 4000, ask); codes[0] > 500 || codes[hall.Full] < 3500 {
		t.Errorf("most should have been told to retry: %v", codes)
	}
	s.mustTake(record.Request{Kind: record.Ask, App: "insurer", Key: "honest", Subject: "kessa", Body: []byte("{}")})
	s.advance(time.Second)
	s.mustTake(ask(-1))
}

// Anyone can copy a signed request. One that was refused is the costliest to hear again.
func TestAttackReplayingARefusedTemplate(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 40))
	s.create("kessa", 1000, nil)
	s.twinned = true
	broken := record.Request{Kind: record.Publish, App: "insurer", Body: append(costly("slow", "require"), "quorum: nonsense\n"...)}
	if codes := s.flood(3, 500, func(int) record.Request { return broken }); codes[hall.Invalid] > 10 {
		t.Errorf("it was parsed %d times", codes[hall.Invalid])
	}
	s.mustTake(record.Request{Kind: record.Publish, App: "insurer", Body: costly("slow", "require")})
}

func TestAttackAFloodOfForgeries(t *testing.T) {
	t.Parallel()
	checks := 0
	h := must(hall.New(network, configFor(t, "ladder", 400), hall.Host{Archive: archive{}, Signed: func(r *record.Request, _ ed25519.PublicKey) bool {
		checks++
		return r.Signature == nil
	}}))
	forged := record.Request{Kind: record.Ask, App: "insurer", Key: "k", Signature: []byte("forged")}
	flood := record.Batch{From: 3, Records: record.Records{Requests: slices.Repeat([]record.Request{forged}, 50_000)}}
	flood.Requests = append(flood.Requests, record.Request{Kind: record.Publish, App: "stranger", Body: costly("a", "prompt")})
	honest := record.Batch{From: 4, Records: record.Records{Requests: []record.Request{{Kind: record.Publish, App: "insurer", Body: costly("b", "prompt")}}}}
	h.Apply(hall.Block{Height: 1, Batches: []record.Verified{{Batch: &flood}, {Batch: &honest}}})
	if checks > 500 {
		t.Errorf("the hall checked %d signatures", checks)
	}
	if h.Books().Template("a") == nil || h.Books().Template("b") == nil {
		t.Error("the flood silenced another application, or another carrier")
	}
}

// A proposer repeats an honest validator's batch, so that its sender will seem to waste the hall's time.
func TestAttackFramingACarrier(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 400))
	s.create("kessa", 1000, nil)
	s.twinned = true
	ask := record.Request{Kind: record.Ask, App: "insurer", Key: "first", Subject: "kessa", Body: []byte("{}")}
	batch := record.Batch{Height: s.hall.Now().Height, Records: record.Records{Requests: []record.Request{ask}}}
	for range 3 {
		for range 1000 {
			s.send(batch)
		}
		s.step()
	}
	ask.Key = "second"
	s.mustTake(ask)
}

func TestAttackHoardingMemory(t *testing.T) {
	t.Parallel()
	s := newStage(t, configFor(t, "ladder", 4))
	for i := range 1100 {
		source := fmt.Appendf(nil, `{name: t%d, sources: '["http://a.example"]', prompt: p, answer: {a: bool}, equivalence: {a: exact}, award: '0'}`, i)
		s.request(record.Request{Kind: record.Publish, App: "stranger", Body: source})
		if refusal := s.step().Replies[0].Refusal; refusal != nil {
			if refusal.Code != hall.Forbidden {
				t.Fatal(refusal)
			}
			break
		}
	}
	// What room is left must not hold a contract that is mostly names.
	names := strings.Repeat(`"`+strings.Repeat("n", 120)+`",`, 2000) + `"n"`
	codes := s.flood(0, 20, func(i int) record.Request {
		return record.Request{Kind: record.Create, App: "stranger", Subject: "t0", Body: fmt.Appendf(nil, `[{"id":"p%d","params":{},"askers":[%s]}]`, i, names)}
	})
	if codes[hall.Forbidden] < 10 {
		t.Errorf("the application may keep ever more: %v", codes)
	}
	s.create("kessa", 1000, nil)
}

// Every validator sees signed requests on the log. One sends an old request of
// the insurer's to an honest node, over and over, and that node carries each copy.
func TestAttackSilencingAnApplicationWithItsOwnRequests(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 100)
	c.mind = func(d hall.Duty) choice { return reads(d, 12) }
	q := c.decide("old")
	replay := record.Request{Kind: record.Ask, App: "insurer", Key: "old", Subject: "kessa", Body: []byte("{}")}
	c.say(0, record.Records{Requests: slices.Repeat([]record.Request{replay}, 5000)})
	c.request(appealOf("insurer", "a", q.ID))
	c.ask("new", "kessa", "{}")
	replies := c.step().Replies
	if replies[4999].Refusal == nil {
		t.Error("the copies were all checked")
	}
	for _, reply := range replies[5000:] {
		if reply.Refusal != nil {
			t.Errorf("a new request was refused: %v", reply.Refusal)
		}
	}

	// A validator that forges new questions is still shut out.
	forgery := record.Request{Kind: record.Ask, App: "insurer", Key: "k", Subject: "kessa", Body: []byte("{}"), Signature: []byte("forged")}
	c.twinned = true
	c.say(3, record.Records{Requests: slices.Repeat([]record.Request{forgery}, 5000)})
	if replies = c.step().Replies; *replies[4999].Refusal == *replies[0].Refusal {
		t.Error("the forgeries were all checked")
	}
}
