package accounts_test

import (
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

const plainEnd = "sources: '[\"http://a.example\", \"http://b.example\"]'\nanswer: {a: bool}\nequivalence: {a: exact}\naward: '0'\n"

// costly returns a template that loops at the place given: "require" or "prompt".
func costly(name, where string) string {
	list := "[" + strings.Repeat("1,", 29) + "1]"
	loop := list + ".all(a, " + list + ".all(b, a + b > 0))"
	if where == "prompt" {
		return "name: " + name + "\n" + plainEnd + "prompt: '" + strings.Repeat("{{"+loop+"}}", 3) + "'\n"
	}
	return fmt.Sprintf("name: %s\n%sprompt: p\nrequire: {a: '%[3]s', b: '%[3]s', c: '%[3]s'}\n", name, plainEnd, loop)
}

func blanks(n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprintf(`{"id":"p%d","params":{}}`, i)
	}
	return "[" + strings.Join(list, ",") + "]"
}

// trusting takes every request as signed unless its signature says "forged", and counts the checks.
func trusting(t testing.TB) (s *stage, checks *int) { return trustingAmong(t, 7) }

func trustingAmong(t testing.TB, validators int) (s *stage, checks *int) {
	s, checks = bareStage(t), new(int)
	s.settings.Members = validators
	s.host.Signed = func(r *record.Request, _ ed25519.PublicKey) bool {
		*checks++
		return string(r.Signature) != "forged"
	}
	s.books = accounts.New(s.settings, s.host)
	s.want(taken, s.request("insurer", record.Publish, "", closure))
	s.create("kessa", "")
	return s, checks
}

// flood has validator 3 carry n requests in one block, and counts the replies by their code.
func (s *stage) flood(n int, request func(i int) record.Request) map[accounts.RefusalCode]int {
	s.pass(time.Second)
	requests := make([]record.Request, n)
	for i := range requests {
		requests[i] = request(i)
	}
	codes := map[accounts.RefusalCode]int{}
	for _, reply := range s.carry(3, requests...) {
		codes[codeOf(reply.Refusal)]++
	}
	return codes
}

func asks(app, contract, args string) func(int) record.Request {
	return func(i int) record.Request {
		return record.Request{Kind: record.Ask, App: app, Key: fmt.Sprint(contract, i), Subject: contract, Body: []byte(args)}
	}
}

func TestAttackOneRequestForManyCostlyPolicies(t *testing.T) {
	s, _ := trusting(t)
	s.want(taken, s.request("stranger", record.Publish, "", costly("slow", "require")))
	s.want(accounts.Invalid, s.request("stranger", record.Create, "slow", blanks(9000)))
	s.want(taken, s.request("stranger", record.Create, "slow", blanks(20)))
}

func TestAttackAFloodOfCostlyQuestions(t *testing.T) {
	s, _ := trusting(t)
	s.want(taken, s.request("stranger", record.Publish, "", costly("slow", "prompt")))
	s.want(taken, s.request("stranger", record.Create, "slow", blanks(1)))
	if codes := s.flood(8000, asks("stranger", "p0", "{}")); codes[taken] > 1125 || codes[accounts.Full] < 6875 {
		t.Errorf("most should have been told to retry: %v", codes)
	}
	s.ask("kessa")
	s.pass(time.Second)
	s.want(taken, s.request("stranger", record.Ask, "p0", "{}"))
}

// Anyone can copy a signed request. One that was refused is the costliest to hear again.
func TestAttackReplayingARefusedTemplate(t *testing.T) {
	s, _ := trustingAmong(t, 40)
	broken := s.request("insurer", record.Publish, "", costly("slow", "require")+"quorum: nonsense\n")
	if codes := s.flood(500, func(int) record.Request { return broken }); codes[accounts.Invalid] > 10 {
		t.Errorf("it was parsed %d times", codes[accounts.Invalid])
	}
	s.want(taken, s.request("insurer", record.Publish, "", costly("slow", "require")))
}

func TestAttackAFloodOfForgeries(t *testing.T) {
	for _, app := range []string{"insurer", record.HolderName(publicOf("nobody"))} {
		s, checks := trustingAmong(t, 400)
		forged := record.Request{Kind: record.Ask, App: app, Key: "k", Subject: "kessa", Body: []byte("{}"), Signature: []byte("forged")}
		s.flood(100_000, func(int) record.Request { return forged })
		if *checks > 500 {
			t.Errorf("%d signatures of %s were checked", *checks, app)
		}
		if s.carry(3, s.request("stranger", record.Publish, "", costly("a", "prompt")))[0].Refusal != nil {
			t.Error("the flood silenced another application")
		}
		s.ask("kessa")
	}
}

// Malformed arguments cost the most to refuse, and no honest validator carries them.
func TestAttackParsingForFree(t *testing.T) {
	s, _ := trusting(t)
	junk := `{"incident":"x"` + strings.Repeat(" ", 8000)
	if codes := s.flood(20_000, asks("insurer", "kessa", junk)); codes[accounts.Invalid] > 10_000 || codes[accounts.Unsigned] == 0 {
		t.Errorf("the carrier was heard to the end: %v", codes)
	}
	s.ask("kessa")
}

// Every validator sees signed requests on the log. One sends an old request of
// the insurer's to an honest node, over and over, and that node carries each copy.
func TestAttackSilencingAnApplicationWithItsOwnRequests(t *testing.T) {
	s, _ := trusting(t)
	old := s.request("insurer", record.Ask, "kessa", "{}")
	id := s.want(taken, old).Question
	if codes := s.flood(50_000, func(int) record.Request { return old }); codes[accounts.Unsigned] == 0 {
		t.Error("the copies were all checked")
	}
	for _, reply := range s.carry(3, s.request("insurer", record.Appeal, id.String(), ""), s.request("insurer", record.Ask, "kessa", "{}")) {
		if reply.Refusal != nil {
			t.Errorf("a new %s was refused: %v", reply.Kind, reply.Refusal)
		}
	}
}

// A proposer repeats an honest validator's batch, so that its sender will seem to waste the hall's time.
func TestAttackFramingACarrier(t *testing.T) {
	s := newStage(t)
	batch := record.Verified{Batch: &record.Batch{Records: record.Records{Requests: []record.Request{s.creating("p", "")}}}}
	s.books.Take(batch, s)
	s.pass(time.Second)
	if replies := s.books.Take(batch, s); replies != nil {
		t.Errorf("the repeat was heard: %v", replies)
	}
}

func TestAttackHoardingMemory(t *testing.T) {
	s, _ := trusting(t)
	for i := 0; ; i++ {
		s.pass(time.Second)
		if refusal := s.carry(0, s.request("stranger", record.Publish, "", fmt.Sprintf("name: t%d\nprompt: p\n%s", i, plainEnd)))[0].Refusal; refusal != nil {
			if refusal.Code != accounts.Forbidden {
				t.Fatal(refusal)
			}
			break
		}
	}
	names := strings.Repeat(`"`+strings.Repeat("n", 120)+`",`, 2000) + `"n"`
	codes := s.flood(20, func(i int) record.Request {
		return s.request("stranger", record.Create, "t0", fmt.Sprintf(`[{"id":"p%d","params":{},"askers":[%s]}]`, i, names))
	})
	if codes[accounts.Forbidden] < 10 {
		t.Errorf("the application may keep ever more: %v", codes)
	}
	s.create("another", "")
}

func heapInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools keep what they have through one collection.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Defaults make "{}" stand for 32 values, so these params and args are far larger parsed than written.
func TestMemoryIsChargedAsItIsHeld(t *testing.T) {
	var flags []string
	for i := range 32 {
		flags = append(flags, fmt.Sprintf("f%d: {type: bool, default: false}", i))
	}
	list := "{type: list, max: 256, of: {type: object, fields: {" + strings.Join(flags, ",") + "}}}"
	items := "[" + strings.Repeat("{},", 255) + "{}]"
	fat := fmt.Sprintf(`{"a":%s,"b":%[1]s,"c":%[1]s}`, items)

	// Each has books of its own, so that neither can hide what is kept once in the other's slack.
	for _, what := range []string{"contracts", "questions"} {
		s, _ := trusting(t)
		s.want(taken, s.request("stranger", record.Publish, "", fmt.Sprintf("name: fat\nprompt: p\nparams: {a: %s, b: %[1]s, c: %[1]s}\nargs: {a: %[1]s, b: %[1]s, c: %[1]s}\n%s", list, plainEnd)))
		account, request := s.books.Accounts["stranger"], asks("stranger", "first", fat)
		if what == "contracts" {
			request = func(i int) record.Request {
				return s.request("stranger", record.Create, "fat", fmt.Sprintf(`[{"id":"p%d","params":%s}]`, i, fat))
			}
		}
		s.want(taken, s.request("stranger", record.Create, "fat", `[{"id":"first","params":`+fat+`}]`))
		heap, charged := heapInUse(), account.Kept+account.OpenBytes
		if codes := s.flood(300, request); codes[taken] != 300 {
			t.Fatalf("%s: %v", what, codes)
		}
		heap, charged = heapInUse()-heap, account.Kept+account.OpenBytes-charged
		if t.Logf("%s hold %d bytes, and are charged %d", what, heap, charged); heap > charged*5/4 {
			t.Errorf("%s hold more than they are charged for", what)
		}
		runtime.KeepAlive(s)
	}
}

func TestOpenQuestionsAreBoundedInBytes(t *testing.T) {
	s, _ := trusting(t)
	s.books.Accounts["insurer"].OpenBytes = 256<<20 - 10_000
	if codes := s.flood(100, asks("insurer", "kessa", `{"incident":"x"`+strings.Repeat(" ", 5000)+"}")); codes[taken] != 2 {
		t.Errorf("got %v", codes)
	}
	for _, ask := range slices.Clone(s.drain()) {
		s.books.Ended(ask)
	}
	s.ask("kessa")
}

// counting counts the questions that the books look up.
type counting struct {
	*stage
	lookups int
}

func (c *counting) Asked(id record.QuestionID, request record.Digest) (bool, string, bool) {
	c.lookups++
	return c.stage.Asked(id, request)
}

// A carrier in debt has its appeals looked at before their signatures, and junk never gets as far as those.
func TestAttackLookingUpForFree(t *testing.T) {
	s, _ := trusting(t)
	old := s.request("stranger", record.Appeal, s.ask("kessa").ID.String(), "")
	s.flood(50_000, func(int) record.Request { return old })
	s.pass(time.Second)
	hall, junk := &counting{stage: s}, slices.Repeat([]record.Request{old}, 50_000)
	s.books.Take(record.Verified{Batch: &record.Batch{From: 3, Records: record.Records{Requests: junk}}}, hall)
	if hall.lookups > 5000 {
		t.Errorf("%d were looked up in one block", hall.lookups)
	}
}

// Each late claim has all the later outcomes settled again. These were all asked before any of that was charged, so no ration refused them.
func TestAttackLateClaimsInFlightTogether(t *testing.T) {
	const each = 300
	s, _ := trusting(t)
	s.create("p", "")
	s.pass(each * 5 * day)
	s.want(taken, s.request("insurer", record.Amend, "p", `{"params":{"cover":200000000}}`))
	s.pass(each * 5 * day)
	for i := range time.Duration(each) {
		s.pays(100, "p", (each+i)*5*day+day, 53)
	}
	var late []*accounts.Ask
	for range each {
		late = append(late, s.ask("p"))
	}
	var work time.Duration
	for i, ask := range late {
		settled := s.settle(ask, time.Duration(i)*5*day+day, 53)
		if work += settled.Work; settled.Paid != 100 {
			t.Fatalf("late claim %d comes to %+v", i, settled)
		}
	}
	if work > 3*time.Second {
		t.Errorf("at one moment, one application's claims took %v to settle", work)
	}
	if again := s.settle(s.ask("p"), day, 53); again.Paid != 0 || again.Note != accounts.NoteAlreadyPaid {
		t.Errorf("the next claim comes to %+v", again)
	}
}

// A claim may run settle under its period's newest terms and its own, and that cannot be put off. So it must have been
// paid for: though the policy has since been renewed, or its limits have had no claim yet, or came after the question.
func TestAttackSettlingUnderManyLimitsForThePriceOfOne(t *testing.T) {
	const limits, claims = 16, 50
	list := "[" + strings.Repeat("1,", 14) + "1]"
	slow := strings.NewReplacer("name: closure", "name: slow", "params.cover -", "1000000 -",
		"pay: math.least(award,", "pay: >-\n    math.least(false && "+list+".all(a, "+list+".all(b, a > 0)) ? 0 : award,").Replace(closure) + "\nlimit: params.cover"
	for _, steps := range []string{"amend use renew ask", "amend ask use", "ask amend use"} {
		t.Run(steps, func(t *testing.T) {
			s, _ := trusting(t)
			s.carryTemplate(slow)
			s.want(taken, s.request("insurer", record.Create, "slow", `[{"id":"p","params":{"place":"kessa"},"cover":{"until":`+in(1000*day)+`}}]`))
			var asks []*accounts.Ask
			var charged, work time.Duration
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "amend":
					for i := 1; i < limits; i++ {
						s.pass(10 * day)
						s.want(taken, s.request("insurer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, 10000+i)))
						charged += (s.books.Accounts["insurer"].Building - s.now.Clock) / 4
					}
				case "use":
					for i := time.Duration(1); i < limits; i++ {
						s.pass(day)
						s.pays(100, "p", i*10*day+day, 53)
					}
				case "renew":
					s.want(taken, s.request("insurer", record.Renew, "p", `{"until":`+in(2000*day)+`}`))
				case "ask":
					for range claims {
						s.pass(time.Minute)
						asks = append(asks, s.ask("p"))
						s.books.Enter("p") // as the hall does
						charged += (s.books.Accounts["insurer"].Asking - s.now.Clock) / 2
					}
				}
			}
			for _, ask := range asks {
				work += s.settle(ask, day, 1).Work
			}
			if work == 0 || work > charged {
				t.Errorf("settling was priced at %v, and %v was charged", work, charged)
			}
		})
	}
}
