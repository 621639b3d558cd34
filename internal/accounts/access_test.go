package accounts_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *stage) addingKey(signer, name string, scopes record.Scopes, life time.Duration) record.Request {
	key := record.Key{Name: name, Public: publicOf(name), Scopes: scopes}
	if life != 0 {
		key.Expires = s.now.Unix + life.Milliseconds()
	}
	return s.requestBy("insurer", signer, record.AddKey, "", string(must(json.Marshal(key))))
}

func (s *stage) revoking(signer, name string) record.Request {
	return s.requestBy("insurer", signer, record.RevokeKey, hex.EncodeToString(publicOf(name)), "")
}

func TestAKeyIsRotatedWithNoDowntime(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.want(accounts.Conflict, s.revoking("insurer", "insurer"))
	add := s.addingKey("insurer", "second", record.AllScopes, 0)
	s.want(taken, add)
	ask := s.request("insurer", record.Ask, "p", "{}")
	s.want(taken, ask)
	s.want(taken, s.revoking("second", "insurer"))
	s.want(accounts.Unsigned, s.request("insurer", record.Ask, "p", "{}"))

	ask.Sign(network, keyOf("second"))
	s.want(taken, ask)
	if len(s.drain()) != 1 {
		t.Error("a retry under the new key asked again")
	}
	s.books.Adopt(s.settings)
	s.want(accounts.Unsigned, s.request("insurer", record.Ask, "p", "{}"))
}

func TestARevokedKeyCannotBeReplayedBackIn(t *testing.T) {
	s := newStage(t)
	add := s.addingKey("insurer", "stolen", record.AllScopes, 0)
	for _, r := range []record.Request{add, s.revoking("insurer", "stolen"), add} {
		s.want(taken, r)
	}
	if keys := s.books.Keys("insurer"); len(keys) != 1 {
		t.Errorf("its keys are %v", keys)
	}
}

func TestATokenHasItsScopesUntilItExpires(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.want(taken, s.addingKey("insurer", "desk", record.ScopeAsk, time.Hour))
	s.want(taken, s.addingKey("insurer", "deploy", record.ScopeManage, time.Hour))
	id := s.want(taken, s.requestBy("insurer", "desk", record.Ask, "p", "{}")).Question
	s.want(accounts.Forbidden, s.requestBy("insurer", "desk", record.Appeal, id.String(), ""))
	s.want(accounts.Forbidden, s.requestBy("insurer", "desk", record.Cancel, "p", "{}"))
	s.want(accounts.Forbidden, s.addingKey("deploy", "longer", record.ScopeManage, 2*time.Hour))
	s.want(accounts.Forbidden, s.addingKey("deploy", "wider", record.AllScopes, time.Minute))
	s.want(accounts.Forbidden, s.revoking("deploy", "insurer"))
	s.want(taken, s.revoking("desk", "desk"))
	s.pass(time.Hour)
	s.want(accounts.Unsigned, s.requestBy("insurer", "deploy", record.Cancel, "p", "{}"))
}

func TestANewKeyInTheSettingsShutsOutAThief(t *testing.T) {
	s := newStage(t)
	s.want(taken, s.addingKey("insurer", "thief", record.AllScopes, 0))
	s.settings.Applications = slices.Clone(s.settings.Applications)
	s.settings.Applications[0].Key = publicOf("fresh")
	s.books.Adopt(s.settings)
	if keys := s.books.Keys("insurer"); len(keys) != 1 || !keys[0].Public.Equal(publicOf("fresh")) {
		t.Errorf("its keys are %v", keys)
	}
}

func TestAnApplicationThatIsAppointedKeepsItsAllowance(t *testing.T) {
	s := newStage(t)
	acme := record.Application{Name: "acme", Key: publicOf("acme"), Allowance: 5000}
	s.want(taken, s.request("insurer", record.Enrol, "", string(must(json.Marshal(acme)))))
	acme.Allowance, acme.Admin = 60, true
	s.settings.Applications = append(slices.Clone(s.settings.Applications), acme)
	for range 2 {
		s.books.Adopt(s.settings)
		if now, _ := s.books.Application("acme"); now.Allowance != 5000 || !now.Admin {
			t.Errorf("it is %+v", now)
		}
	}
}

func TestKeepersAreThreeUnlessNamedAndOutlastAnyWhoLeave(t *testing.T) {
	s := newStage(t)
	if keepers := s.books.Keepers("insurer").All; len(keepers) != 3 {
		t.Errorf("by default they are %v", keepers)
	}
	s.want(accounts.Invalid, s.request("insurer", record.Configure, "", `{"keepers":[1,7]}`))
	s.want(taken, s.request("insurer", record.Configure, "", `{"keepers":[1,2]}`))
	s.settings.Gone = func(v record.Validator) bool { return v == 2 }
	s.books.Adopt(s.settings)
	if keepers := s.books.Keepers("insurer").All; len(keepers) != 2 || keepers[0] != 1 || keepers[1] == 2 {
		t.Errorf("after one has left they are %v", keepers)
	}
}

func TestALargeNetworkDividesTheTextsUnlessTheirKeepersWereNamed(t *testing.T) {
	s := newStage(t)
	s.settings.Members = 400
	s.books.Adopt(s.settings)
	keepers, load := s.books.Keepers("insurer"), map[record.Validator]int{}
	const questions = 5000
	for i := range questions {
		for _, v := range keepers.Of(record.QuestionFor("insurer", fmt.Sprint(i))) {
			load[v]++
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(load))); len(load) != 25 || most > questions*3/25*6/5 {
		t.Errorf("%d validators keep them, and one has %d of %d", len(load), most, questions)
	}

	gone := keepers.All[7]
	s.settings.Gone = func(v record.Validator) bool { return v == gone }
	s.books.Adopt(s.settings)
	for i := range questions {
		id := record.QuestionFor("insurer", fmt.Sprint(i))
		before, after := keepers.Of(id), s.books.Keepers("insurer").Of(id)
		stay := slices.DeleteFunc(slices.Clone(after), func(v record.Validator) bool { return !slices.Contains(before, v) })
		if len(after) != 3 || len(stay) < 2 || slices.Contains(after, gone) {
			t.Fatalf("once %d has left, the keepers %v become %v", gone, before, after)
		}
	}

	s.settings.Gone = nil
	s.books.Adopt(s.settings)
	s.want(taken, s.request("insurer", record.Configure, "", `{"keepers":[1,2,3,4]}`))
	s.books.Adopt(s.settings)
	if named := s.books.Keepers("insurer").Of(record.QuestionID{}); !slices.Equal(named, []record.Validator{1, 2, 3, 4}) {
		t.Errorf("four were named, and %v keep a text", named)
	}
}

func TestTheOwnerErasesAnyTextAndOthersTheirOwn(t *testing.T) {
	s := newStage(t)
	s.create("p", `"askers":["claimant"]`)
	id := s.ask("p").ID
	s.want(accounts.Forbidden, s.request("stranger", record.Erase, "p", id.String()))
	s.want(taken, s.request("claimant", record.Erase, "p", id.String()))
	if s.books.ErasedAt("p", id, "claimant") != s.now.Unix || s.books.ErasedAt("p", id, "insurer") != 0 {
		t.Error("the claimant did not erase just its own")
	}
	s.want(taken, s.request("insurer", record.Erase, "p", id.String()))
	if s.books.ErasedAt("p", id, "claimant") != s.now.Unix || s.books.ErasedAt("p", id, "insurer") != s.now.Unix {
		t.Error("the owner did not erase all")
	}
}

func TestAValidatorListsOnlyItsOwnWebhooksAndNeverGoesBack(t *testing.T) {
	s := newStage(t)
	list := func(v record.Validator, app string, serial uint64, hook string) record.Request {
		body := record.HookList{Validator: v, App: app, Serial: serial, Hooks: map[string]string{"name": hook}}
		return record.Request{Kind: record.ListHooks, Body: body.Encode()}
	}
	s.want(taken, list(0, "insurer", 1, "old"))
	s.want(taken, list(0, "insurer", 2, "new"))
	s.want(taken, list(0, "insurer", 2, "new"))
	s.want(accounts.Conflict, list(0, "insurer", 1, "old"))
	s.want(accounts.Conflict, list(0, "insurer", 4, "a leap"))
	s.want(accounts.Conflict, list(0, "insurer", 1<<64-1, "a thief's, which none could follow"))
	s.want(accounts.Conflict, list(0, "insurer", 2, "late"))
	s.want(accounts.NotFound, list(0, "nobody", 1, "new"))
	s.want(accounts.Unsigned, list(1, "insurer", 1, "forged"))
	if own, other := s.books.HookList(0, "insurer"), s.books.HookList(1, "insurer"); own.Hooks["name"] != "new" || other.Serial != 0 {
		t.Errorf("the lists are %+v and %+v", own, other)
	}
	for serial := range uint64(100) {
		s.carry(1, list(1, "insurer", serial+1, "flood"))
	}
	if flooded := s.books.HookList(1, "insurer"); flooded.Serial != 32 {
		t.Errorf("one block took %d lists of one validator", flooded.Serial)
	}
}

func voteOf(v record.Validator, action record.OrderAction, target string, serial uint64) record.Request {
	return record.Request{Kind: record.Order, Body: record.OrderBody{Validator: v, Action: action, Target: target, Serial: serial}.Encode()}
}

func (s *stage) order(action record.OrderAction, target string, voters ...record.Validator) {
	s.t.Helper()
	serial := s.books.Serial(action, target)
	for _, v := range voters {
		s.pass(time.Second)
		if refusal := s.carry(v, voteOf(v, action, target, serial))[0].Refusal; refusal != nil {
			s.t.Fatal(refusal)
		}
	}
}

func TestOverTwoThirdsSuspendAnApplicationAndLoseNothing(t *testing.T) {
	s := newStage(t)
	s.create("p", `"askers":["claimant"]`)
	s.pass(10 * day)
	acknowledged := s.request("insurer", record.Ask, "p", "{}")
	s.want(taken, acknowledged)

	s.order(record.Suspend, "insurer", 0, 1, 2, 3, 3)
	s.carry(3, voteOf(4, record.Suspend, "insurer", 0))
	if orders := s.books.Orders(); s.books.Suspended("insurer") || len(orders) != 1 || len(orders[0].Votes) != 4 || orders[0].Needed != 5 {
		t.Fatalf("four of seven, one of them twice and once in another's name, made %+v", orders)
	}
	s.order(record.Suspend, "insurer", 4, 5)
	s.want(accounts.Forbidden, s.request("insurer", record.Ask, "p", "{}"))
	s.want(accounts.Forbidden, s.request("claimant", record.Ask, "p", "{}"))
	s.want(accounts.Forbidden, s.creating("q", ""))
	s.want(taken, acknowledged)
	if paid := s.settle(s.drain()[0], day, 60).Paid; paid != 100 {
		t.Errorf("its open claim was paid %d", paid)
	}

	s.order(record.Resume, "insurer", 2, 3, 4, 5, 6)
	for v := range record.Validator(7) {
		s.carry(v, voteOf(v, record.Suspend, "insurer", 0))
	}
	s.ask("p")
	if orders := s.books.Orders(); len(orders) != 0 {
		t.Errorf("the old votes counted again: %+v", orders)
	}
}

func TestWhatWasCreatedIsAcknowledgedAgainDuringASuspension(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.order(record.Suspend, "insurer", 0, 1, 2, 3, 4)
	s.want(taken, s.creating("p", ""))
	s.want(accounts.Forbidden, s.creating("q", ""))
}

func TestAQuarantineHoldsOneContract(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.create("q", "")
	s.order(record.Quarantine, "p", 0, 1)
	s.pass(2 * day)
	s.order(record.Quarantine, "p", 2, 3, 4)
	if s.books.Held("p") {
		t.Fatal("votes of two days ago counted")
	}
	s.order(record.Quarantine, "p", 0, 1)
	s.want(accounts.Forbidden, s.request("insurer", record.Ask, "p", "{}"))
	s.ask("q")
	s.order(record.Release, "p", 0, 1, 2, 3, 4)
	s.ask("p")
}

func TestNamesAreBoundForGood(t *testing.T) {
	s := newStage(t)
	enrol := func(by, name string, key []byte) record.Request {
		return s.request(by, record.Enrol, "", string(must(json.Marshal(record.Application{Name: name, Key: key}))))
	}
	key := publicOf("broker")
	s.want(accounts.Forbidden, enrol("claimant", "broker", key))
	s.want(accounts.Invalid, enrol("insurer", "broker", make([]byte, len(key))))
	s.want(accounts.Invalid, enrol("insurer", accounts.Watcher, key))
	s.want(taken, enrol("insurer", "broker", key))
	s.want(taken, enrol("insurer", "broker", key))
	s.want(accounts.Conflict, enrol("insurer", "claimant", key))

	if bound := s.want(taken, s.request("insurer", record.Publish, "", closure)).Bound; bound.Template != "closure" {
		t.Errorf("publishing again is bound to %v", bound)
	}
	s.want(accounts.Conflict, s.request("broker", record.Publish, "", closure))
	s.want(accounts.Conflict, s.request("broker", record.Publish, "", closure+"version: 2\n"))
	s.want(accounts.Conflict, s.request("insurer", record.Publish, "", closure+"risk: 0.001\n"))
	s.want(accounts.Invalid, s.request("broker", record.Publish, "", "name: broken"))

	const kessa = `{"id":"a","params":{"place":"kessa"}}`
	s.want(accounts.NotFound, s.request("broker", record.Create, "atlantis", "[]"))
	s.want(accounts.Invalid, s.request("broker", record.Create, "closure", `[`+kessa+`,{"id":"b","params":{}}]`))
	s.want(accounts.Conflict, s.request("broker", record.Create, "closure", `[`+kessa+`,{"id":"a","params":{"place":"orvik"}}]`))
	s.want(taken, s.request("insurer", record.Create, "closure", `[`+kessa+`]`))
	s.want(accounts.Conflict, s.request("broker", record.Create, "closure", `[`+kessa+`]`))
}
