package accounts_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A node vets a request before it carries it, against the books as the last block left them.
// A payer that leaves its own ration empty after each block has every node refuse its holders.
func TestAPayerKeepsItsHolderOutWithItsOwnRation(t *testing.T) {
	for name, each := range map[string]int{"control": 0, "the payer asks": 100} {
		t.Run(name, func(t *testing.T) {
			s, _ := trusting(t)
			s.create("p", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
			s.want(taken, s.request("insurer", record.Publish, "", costlyByPrice()))
			s.want(taken, s.request("insurer", record.Create, "dear", `[{"id":"junk"}]`))
			claim := s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}")
			var refusal *accounts.Refusal
			sent := 0
			for block := range 2 * 60 * 60 {
				s.pass(time.Second / 2)
				for range each {
					r := record.Request{Kind: record.Ask, App: "insurer", Key: fmt.Sprint("junk-", sent), Subject: "junk", Body: []byte("{}")}
					if s.books.Vet(&r, s) != nil {
						break
					}
					s.carry(3, r)
					sent++
				}
				for _, ask := range s.drain() {
					s.books.Ended(ask)
				}
				if refusal = s.books.Vet(&claim, s); refusal == nil && block > 0 {
					return
				}
			}
			t.Errorf("for an hour, at %d questions a second, the holder's claim was refused after every block: %v", sent/3600, refusal)
		})
	}
}

// costlyByPrice is a template whose questions have a high price, and take no time.
func costlyByPrice() string {
	list := "[" + strings.Repeat("1,", 14) + "1]"
	return "name: dear\nprompt: p\n" + strings.Replace(plainEnd, "award: '0'", "award: 'false && "+list+".all(a, "+list+".all(b, a > 0)) ? 1 : 0'", 1)
}

// An owner whose contracts' states have grown past its room has every question on all its contracts
// refused with 403, for as long as it likes and at no further cost. That includes an asker with a ration of its own.
func TestAPayerShutsOutItsClaimantsByHoarding(t *testing.T) {
	s, _ := trusting(t)
	s.create("p", fmt.Sprintf(`"askers":["claimant"],"holder":"%x"`, publicOf("ada")))
	growing := "name: growing\nprompt: p\n" + plainEnd + "params: {filler: {type: text, max: 4000, default: " + strings.Repeat("x", 4000) + "}}\n" +
		"state: {s: {type: text, max: 4000, initial: '\"\"'}}\nsettle: {state: {s: params.filler}}\n"
	s.want(taken, s.request("insurer", record.Publish, "", growing))
	const junk, atOnce = 62_000, 2000
	for first := 0; first < junk; first += atOnce {
		var policies []string
		for i := range atOnce {
			policies = append(policies, fmt.Sprintf(`{"id":"j%d"}`, first+i))
		}
		s.pass(5 * time.Second)
		s.want(taken, s.request("insurer", record.Create, "growing", "["+strings.Join(policies, ",")+"]"))
	}
	for i := 0; ; i++ { // Each template is charged a megabyte.
		s.pass(time.Second)
		if s.carry(0, s.request("insurer", record.Publish, "", fmt.Sprintf("name: t%d\nprompt: p\n%s", i, plainEnd)))[0].Refusal != nil {
			break
		}
	}
	s.want(taken, s.request("claimant", record.Ask, "p", "{}")) // control
	s.drain()
	for i := range junk {
		s.pass(time.Millisecond)
		s.carry(0, record.Request{Kind: record.Ask, App: "insurer", Key: fmt.Sprint("junk-", i), Subject: fmt.Sprint("j", i), Body: []byte("{}")})
		for _, ask := range s.drain() {
			must(s.settleOn(ask, must(ask.Case.Template().ParseAnswer([]byte(`{"a":true}`)))))
			s.books.Ended(ask)
		}
	}

	s.pass(365 * day)
	for app, signer := range map[string]string{"claimant": "claimant", record.HolderName(publicOf("ada")): "ada"} {
		if refusal := s.carry(0, s.requestBy(app, signer, record.Ask, "p", "{}"))[0].Refusal; refusal != nil {
			t.Errorf("a year after the payer last did anything, the claim of %s is refused: %v", signer, refusal)
		}
	}
}

// Holders have no accounts, so nothing tells the payer's own keys from those of its customers.
func TestAPayerKeepsItsHolderOutWithHoldersOfItsOwn(t *testing.T) { keepHolderOut(t, 2000, 0, "") }

// The payer has a new policy for each question, but made them after the real one.
func TestAPayerKeepsItsHolderOutWithNewPolicies(t *testing.T) {
	keepHolderOut(t, 12_000, time.Hour, "")
}

// The payer's policies are older than the real one, and have never been asked on.
func TestAPayerKeepsItsHolderOutWithPoliciesThatItHasSaved(t *testing.T) {
	keepHolderOut(t, 12_000, -time.Hour, "")
}

func TestAHolderGetsInAfterPoliciesThatItsPayerHasSaved(t *testing.T) {
	const junk = 12_000
	if sent := holderGetsIn(t, 40*time.Minute, junk, -time.Hour, ""); sent > 2*junk {
		t.Errorf("%d questions came before the holder's", sent)
	}
}

// The claim is as dear as any, and its policy is new. The junk is older, and asks again as soon as it may.
func TestADearClaimIsNotKeptOutForItsPrice(t *testing.T) {
	const junk = 1000
	s, _ := trusting(t)
	s.want(taken, s.request("insurer", record.Publish, "", costlyByPrice()))
	for i := range junk {
		if held := fmt.Sprintf(`"holder":"%x"`, publicOf("mask")); i%2 == 0 {
			s.create(fmt.Sprint("j", i), held)
		} else {
			s.want(taken, s.request("insurer", record.Create, "dear", fmt.Sprintf(`[{"id":"j%d",%s}]`, i, held)))
		}
	}
	s.pass(day)
	s.want(taken, s.request("insurer", record.Create, "dear", fmt.Sprintf(`[{"id":"p","holder":"%x"}]`, publicOf("ada"))))
	floodUntilTaken(t, s, s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}"), junk, 2*time.Minute)
}

// The payer can pass for any number of holders, but not for an application.
func TestAPayerCannotKeepOutAHolderThatHasASponsor(t *testing.T) {
	keepHolderOut(t, 12_000, -time.Hour, "claimant")
}

func keepHolderOut(t *testing.T, junk int, later time.Duration, sponsor string) {
	holderGetsIn(t, 10*time.Minute, junk, later, sponsor)
}

// holderGetsIn has a payer make junk policies so long after a real one, hold them itself, and ask on each in turn as fast as it may.
// It returns how many it had asked when the real holder got in.
func holderGetsIn(t *testing.T, within time.Duration, junk int, later time.Duration, sponsor string) int {
	const atOnce = 2000
	s, _ := trusting(t)
	s.want(taken, s.request("insurer", record.Publish, "", costlyByPrice()))
	held := fmt.Sprintf(`"holder":"%x"`, publicOf("ada"))
	if later >= 0 {
		s.create("p", held)
		s.pass(later)
	}
	for first := 0; first < junk; first += atOnce {
		var policies []string
		for i := range atOnce {
			policies = append(policies, fmt.Sprintf(`{"id":"j%d","holder":"%x"}`, first+i, publicOf("mask")))
		}
		s.want(taken, s.request("insurer", record.Create, "dear", "["+strings.Join(policies, ",")+"]"))
	}
	if later < 0 {
		s.pass(-later)
		s.create("p", held)
	}
	claim := s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}")
	if sponsor != "" {
		claim = s.sponsor(sponsor, "ada", "p")
	}
	return floodUntilTaken(t, s, claim, junk, within)
}

func floodUntilTaken(t *testing.T, s *stage, claim record.Request, junk int, within time.Duration) (sent int) {
	for range 2 * within / time.Second {
		s.pass(time.Second / 2)
		for {
			r := s.requestBy(record.HolderName(publicOf("mask")), "mask", record.Ask, fmt.Sprint("j", sent%junk), "{}")
			if s.books.Vet(&r, s) != nil {
				break
			}
			s.carry(3, r)
			sent++
		}
		for _, ask := range s.drain() {
			s.books.Ended(ask)
		}
		if s.books.Vet(&claim, s) == nil {
			return sent
		}
	}
	t.Errorf("for %v, the holder's claim was refused after every block: %v", within, s.books.Vet(&claim, s))
	return sent
}

// sponsor has an application add a holder's key, and returns the holder's question in its name.
func (s *stage) sponsor(app, holder, policy string) record.Request {
	s.t.Helper()
	s.want(taken, s.request(app, record.AddKey, "", string(must(json.Marshal(record.Key{Public: publicOf(holder), Scopes: record.ScopeAsk})))))
	return s.requestBy(app, holder, record.Ask, policy, "{}")
}

func TestASponsorLendsItsHolderARationAndNothingElse(t *testing.T) {
	s := newStage(t)
	s.create("p", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
	s.create("other", fmt.Sprintf(`"holder":"%x"`, publicOf("bob")))
	id := s.want(taken, s.sponsor("stranger", "ada", "p")).Question
	if payer := s.books.Payer(s.asked[id]); payer != "stranger" {
		t.Errorf("it stands in the line of %s", payer)
	}
	s.want(accounts.Forbidden, s.request("stranger", record.Ask, "p", "{}"))
	s.want(accounts.Forbidden, s.request("stranger", record.Appeal, id.String(), ""))
	s.want(accounts.Forbidden, s.requestBy("stranger", "ada", record.Ask, "other", "{}"))
	s.want(taken, s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Appeal, id.String(), ""))
	for range 19 {
		s.want(taken, s.requestBy("stranger", "ada", record.Ask, "p", "{}"))
	}
	s.want(accounts.Full, s.requestBy("stranger", "ada", record.Ask, "p", "{}"))
}

// An erasure counts against a holder's ration, but it is no question, and never ends.
func TestAHolderThatHasErasedItsWordsKeepsItsPlaceInTheLine(t *testing.T) {
	s, holder := newStage(t), record.HolderName(publicOf("ada"))
	s.create("p", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
	first := s.want(taken, s.requestBy(holder, "ada", record.Ask, "p", "{}")).Question
	s.books.Closed(s.asked[first])
	s.want(taken, s.requestBy(holder, "ada", record.Erase, "p", first.String()))
	if next := s.want(taken, s.requestBy(holder, "ada", record.Ask, "p", "{}")).Question; !s.asked[next].HasPlace {
		t.Error("it has no question open, and no place")
	}
}

// No ration refuses a holder's appeal, so a payer can run up any debt at once, on junk that is newer than the real policy. It then asks as fast as it may.
func TestAPayerKeepsItsHolderOutWithAppealsOfItsOwn(t *testing.T) {
	const junk = 2000
	s, _ := trusting(t)
	s.create("p", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
	s.pass(time.Hour)
	var policies []string
	for i := range junk {
		policies = append(policies, fmt.Sprintf(`{"id":"j%d","params":{"place":"kessa"},"holder":"%x"}`, i, publicOf("mask")))
	}
	s.want(taken, s.request("insurer", record.Create, "closure", "["+strings.Join(policies, ",")+"]"))
	asMask := func(kind record.Kind, subject, body string) accounts.Reply {
		return s.carry(3, s.requestBy(record.HolderName(publicOf("mask")), "mask", kind, subject, body))[0]
	}
	for i := range junk {
		asMask(record.Ask, fmt.Sprint("j", i), "{}")
	}
	for _, ask := range s.drain() {
		asMask(record.Appeal, ask.ID.String(), "")
	}
	s.pass(time.Second)
	sent := 0
	for sent < junk && asMask(record.Ask, fmt.Sprint("j", sent), "{}").Refusal == nil {
		sent++
	}
	claim := s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}")
	if refusal := s.books.Vet(&claim, s); refusal != nil || len(s.appeals) != junk || sent > 20 {
		t.Errorf("after %d appeals, %d more questions were taken at once, and the holder's claim gets %v", len(s.appeals), sent, refusal)
	}
}

// Long votes are known only afterward, so junk that is newer than the real policy can run up any debt. The payer then asks as fast as it may.
func TestAPayerKeepsItsHolderOutWithLongVotes(t *testing.T) {
	const junk = 100
	s, _ := trusting(t)
	s.create("p", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
	s.pass(time.Hour)
	for i := range junk {
		s.create(fmt.Sprint("j", i), fmt.Sprintf(`"holder":"%x"`, publicOf("mask")))
	}
	asMask := func(i int) accounts.Reply {
		return s.carry(3, s.requestBy(record.HolderName(publicOf("mask")), "mask", record.Ask, fmt.Sprint("j", i), "{}"))[0]
	}
	holders := s.books.Payer(s.asked[asMask(0).Question])
	for v := range record.Validator(7) {
		s.books.PayBytes(holders, v, 100_000*record.MaxVote)
	}
	claim, sent := s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}"), 0
	for range 10 {
		s.pass(time.Second / 2)
		if s.books.Vet(&claim, s) == nil && sent > 0 {
			break
		}
		for sent < junk && asMask(sent).Refusal == nil {
			sent++
		}
	}
	if refusal := s.books.Vet(&claim, s); refusal != nil || sent > 5 {
		t.Errorf("%d more questions were taken, and the holder's claim gets %v", sent, refusal)
	}
}
