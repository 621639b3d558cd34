package founding

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A network is the directories of operators who have founded one.
type network struct {
	*meeting
	dirs map[string]string // by the operator's name in the ceremony in hand
}

func found(t testing.TB, n int) *network {
	w := &network{meeting: meet(t, n), dirs: map[string]string{}}
	w.meeting.hold(nil, nil, nil, nil)
	for _, f := range w.founders {
		w.init(f)
		w.step(f.Card.Name)
	}
	return w
}

func (w *network) init(f *Founder) {
	w.dirs[f.Card.Name] = w.TempDir()
	_, err := Init(w.dirs[f.Card.Name], f, home.Settings{Slots: 1})
	w.check(err)
}

// card makes new keys. A validator of that name carries on as NAME~old.
func (w *network) card(name string) []Card {
	f, err := NewFounder(name, hall.Member{Operator: name, Family: "f"}, name+":1")
	w.check(err)
	if old, ok := w.dirs[name]; ok {
		w.dirs[name+"~old"] = old
	}
	w.init(f)
	return []Card{f.Card}
}

func (w *network) home(name string) *home.Home {
	w.Helper()
	h, err := home.Load(w.dirs[name])
	w.check(err)
	return h
}

func (w *network) propose(change Change) {
	w.Helper()
	var err error
	w.Folder, err = Propose(w.dirs["v001"], w.TempDir(), change)
	w.check(err)
}

func (w *network) step(names ...string) {
	w.Helper()
	for _, name := range names {
		_, err := Step(w.dirs[name], w.Folder)
		w.check(err)
	}
}

func (w *network) refuses(name, want string) {
	w.Helper()
	_, err := Step(w.dirs[name], w.Folder)
	expectError(w, err, want)
}

// tricks are [cheats] by name.
type tricks map[string]func(*message)

func (w *network) speak(tricks tricks) {
	w.Helper()
	for _, p := range w.parties {
		trick, cheating := tricks[p.name]
		if cheating && trick == nil {
			continue
		}
		if w.step(p.name); !cheating {
			continue
		}
		signed, err := os.ReadFile(w.MessageFile(p.name))
		w.check(err)
		said, err := w.open(signed)
		w.check(err)
		o, err := attend(w.dirs[p.name], w.Folder)
		w.check(err)
		trick(said)
		w.check(w.Post(p.name, said.sign(o.signing)))
	}
}

func (w *network) hold(rounds ...tricks) {
	w.Helper()
	for _, tricks := range rounds {
		w.speak(tricks)
		w.check(w.close())
	}
}

// begin does what each node does when the log takes the change in hand.
func (w *network) begin() {
	w.Helper()
	next, err := w.History.Chain.Last().Next(w.Document())
	w.check(err)
	for _, p := range w.parties {
		h, keep := w.home(p.name), seal.PublicKey{}
		if p.holds {
			keep = next.Seal.Members[p.number]
		}
		w.check(h.SaveEpochs(append(slices.Clip(w.History.documents), w.Document())))
		w.check(h.ForgetShares(next.Number, keep))
	}
}

// expectSeals checks the first majority and the last against the genesis's key.
func (w *network) expectSeals() {
	w.Helper()
	group := w.Conclusion().Epoch.Seal
	if group.Key != w.History.Chain[0].Seal.Key {
		w.Fatal("the key has changed")
	}
	for _, signers := range [][]party{w.parties[:w.threshold()], w.parties[w.holders-w.threshold() : w.holders]} {
		collector, err := seal.NewCollector(w.History.Network(), group)
		w.check(err)
		collector.Expect(1, record.Digest{})
		for i, p := range signers {
			if seals, _, _ := collector.Combine(1); len(seals) > 0 {
				w.Fatalf("%d shares made a seal", i)
			}
			secret, _ := w.home(p.name).Share(group.Members[p.number])
			collector.Add(p.number, secret.Sign(w.History.Network(), 1, record.Digest{}))
		}
		if seals, blamed, err := collector.Combine(1); len(seals) != 1 || err != nil {
			w.Errorf("the shares make no seal: %v; blamed %v", err, blamed)
		}
	}
}

func TestTwoJoinAndOneLeavesThoughSomeMisbehave(t *testing.T) {
	absent := tricks{"v000": nil, "v006": nil, "zoe": nil}
	foreign := func(m *message) { m.Commitments[0] = m.Commitments[1] }
	for name, story := range map[string]struct {
		rounds  [4]tricks
		leftOut []string
	}{
		"all are honest":          {},
		"three are absent":        {[4]tricks{absent, {"v000": nil, "v006": nil}, absent, absent}, []string{"v000", "v006"}},
		"a false piece is mended": {[4]tricks{{"v000": wrong(6), "v002": wrong(0)}}, nil},
		"a false piece is not":    {[4]tricks{{"v000": wrong(6), "v002": wrong(0)}, nil, {"v000": nil, "v002": func(m *message) { m.Answers[0] = seal.Secret{1} }}}, []string{"v000", "v002"}},
		"another secret is dealt": {[4]tricks{{"v002": foreign, "v003": func(m *message) { m.Commitments = nil }}}, []string{"v002", "v003"}},
		"false complaints":        {[4]tricks{1: {"zoe": func(m *message) { m.Complaints = []partyID{0, 1, 2, 6, 7, 8, 99} }}}, nil},
		"a false consent":         {[4]tricks{3: {"v002": func(m *message) { m.Consent[0]++ }}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := found(t, 7)
			w.propose(Change{Add: append(w.card("zoe"), w.card("yan")...), Remove: []string{"v000"}})
			w.hold(story.rounds[:]...)
			observer, err := Open(w.Dir)
			w.check(err)
			if !bytes.Equal(observer.Document(), w.Document()) {
				t.Error("an observer reached another document")
			}
			if got := slices.Sorted(maps.Keys(w.Conclusion().LeftOut)); !slices.Equal(got, story.leftOut) {
				t.Errorf("left out %v; want %v", w.Conclusion().LeftOut, story.leftOut)
			}
			w.speak(nil)
			w.begin()
			w.expectSeals()
		})
	}
}

// A whole deal of another secret passes every check of its pieces.
func TestADealerCannotMoveTheKey(t *testing.T) {
	w := found(t, 4)
	w.propose(Change{Reshare: true})
	liar, err := attend(w.dirs["v000"], w.Folder)
	w.check(err)
	liar.secret = seal.Secret{31: 7}
	w.hold(tricks{"v000": func(m *message) {
		m.Commitments, m.Pieces = nil, nil
		w.check(liar.deal(m))
	}}, nil, nil, nil)
	if got := w.Conclusion().LeftOut["v000"]; got != "it dealt something other than its share" {
		t.Errorf("got %q", got)
	}
	w.expectSeals()
}

func TestAThiefCannotKeepANewKeyFromItsShare(t *testing.T) {
	w := found(t, 4)
	w.propose(Change{Replace: w.card("v000")})
	w.hold(tricks{"v000~old": wrong(0)}, nil, tricks{"v000~old": nil}, tricks{"v000~old": nil})
	w.speak(nil)
	w.begin()
	w.expectSeals()
	if self := w.home("v000").Settings.Self; self != 0 || len(w.Conclusion().LeftOut) != 1 {
		t.Errorf("it is validator %d; left out %v", self, w.Conclusion().LeftOut)
	}
}

func TestAnAbsentValidatorCatchesUpOnTwoChanges(t *testing.T) {
	w, away := found(t, 7), tricks{"v004": nil}
	w.propose(Change{Remove: []string{"v002"}})
	w.hold(tricks{"v004": nil, "v000": wrong(3)}, away, away, away)
	w.begin()
	first := w.Folder
	w.refuses("v004", "[v000] dealt it false pieces")
	team := []string{"v000", "v001", "v003", "v005"}
	for _, helper := range team {
		w.check(Mend(w.dirs[helper], first, "v004", team))
	}

	w.propose(Change{Add: w.card("zoe"), Set: map[string]string{"committee": "3"}})
	w.refuses("v004", "it lacks its share from before")
	w.refuses("v002", "neither before this change nor after it")
	w.hold(away, away, away, away)
	w.step("zoe")
	w.begin()
	_, err := Step(w.dirs["v004"], first)
	w.check(err)
	w.step("v004", "zoe") // which has no seed any more, and needs none
	w.begin()
	w.expectSeals()

	// Nothing is left from which an earlier share could be had.
	for _, name := range []string{"v001", "v004", "zoe"} {
		shares, _ := filepath.Glob(filepath.Join(w.dirs[name], "shares", "*"))
		if h := w.home(name); len(shares) != 1 || h.Keys.Seal != (seal.Secret{}) || exists(h.Dir, home.FounderFile) {
			t.Errorf("%s has old secrets, or the shares %v", name, shares)
		}
	}
	w.Folder = first
	w.refuses("v001", "it lacks its share from before")
}

func TestTriesAtOneEpochDoNotMeet(t *testing.T) {
	w := found(t, 5)
	zoe := w.card("zoe")
	w.propose(Change{Add: zoe})
	w.hold(nil, nil, nil)
	w.speak(nil) // and then its clerk vanishes

	w.propose(Change{Add: append(w.card("yan"), zoe...), Set: map[string]string{"max_appeals": "3"}})
	w.hold(nil, nil, nil, nil)
	w.speak(nil)
	loser := w.Folder

	w.propose(Change{Add: zoe})
	w.hold(tricks{"v000": nil}, nil, nil, nil)
	w.speak(nil)
	w.begin()
	w.expectSeals()
	if self := w.home("zoe").Settings.Self; self != 5 {
		t.Errorf("zoe is validator %d", self)
	}

	w.Folder = loser
	w.refuses("zoe", "epoch 1 has begun by another change")
	w.check(w.home("yan").SaveEpochs([][]byte{loser.Document()}))
	var err error
	w.Folder, err = Propose(w.dirs["yan"], t.TempDir(), Change{})
	w.check(err)
	w.refuses("v001", "follows a try at epoch 1 that the network did not take")
}

func TestEachSetMustSpeak(t *testing.T) {
	w := found(t, 7)
	w.propose(Change{Add: append(w.card("zoe"), w.card("yan")...)})
	w.speak(tricks{"v000": nil, "v002": nil, "v003": nil})
	expectError(t, w.close(), "only 4 of 7 old validators have spoken, and the round needs 5")
	w.hold(nil, nil, nil)
	w.speak(tricks{"v000": nil, "zoe": nil, "yan": nil})
	expectError(t, w.close(), "only 6 of 9 new validators have spoken, and the round needs 7")
	if w.Document() != nil {
		t.Error("there is a document")
	}
}

func TestBadChanges(t *testing.T) {
	w := found(t, 4)
	zoe, founder := w.card("zoe"), []Card{w.founders[0].Card}
	edited := slices.Clone(zoe)
	edited[0].Addr = "elsewhere:1"
	for want, change := range map[string]Change{
		"4 to 4096 validators, not 3":       {Remove: []string{"v000"}},
		"too many validators at once":       {Replace: append(w.card("v002"), w.card("v003")...)},
		`no validator named "ada"`:          {Remove: []string{"ada"}},
		`no validator named "zoe"`:          {Replace: zoe},
		"names v000 twice":                  {Add: zoe, Remove: []string{"v000", "v000"}},
		"have the same name":                {Add: append(zoe, zoe...)},
		"not signed by its key":             {Add: edited},
		"key that v000 had in epoch 0":      {Replace: founder},
		"a validator named v000 already":    {Add: w.card("v000")},
		"would have the same address":       {Add: zoe, Move: map[string]string{"v001": "zoe:1"}},
		"must be host:port":                 {Move: map[string]string{"v001": "nowhere"}},
		"is not a setting that can be":      {Set: map[string]string{"rules": "plain"}},
		`appeal_window cannot be "5"`:       {Set: map[string]string{"appeal_window": "5"}},
		`no administrator named "ada"`:      {DropAdmins: []string{"ada"}},
		"needs an Ed25519 public key":       {Admins: map[string]string{"ada": "00"}},
		"committee needs at least one seat": {Set: map[string]string{"committee": "0"}},
	} {
		_, err := Propose(w.dirs["v001"], t.TempDir(), change)
		expectError(t, err, want)
	}

	w.propose(Change{Add: zoe})
	_, err := Propose(w.dirs["v001"], w.Dir, Change{})
	expectError(t, err, "is another charter")

	other := found(t, 4)
	_, err = Step(other.dirs["v001"], w.Folder)
	expectError(t, err, fmt.Sprint("belongs to ", other.Conclusion().Network))
	w.check(publish(filepath.Join(w.Dir, genesisFile), other.Conclusion().Genesis))
	_, err = Open(w.Dir)
	expectError(t, err, "the genesis beside it is of")
}

func TestAnAdministratorCannotBeGivenTheKeyThatItHas(t *testing.T) {
	w := found(t, 4)
	change := Change{Admins: map[string]string{"ada": hex.EncodeToString(w.founders[0].Card.Key)}}
	w.propose(change)
	w.hold(nil)
	w.begin()
	_, err := Propose(w.dirs["v001"], t.TempDir(), change)
	expectError(t, err, "name a new one")
	change.DropAdmins = []string{"ada"} // which would revoke nothing either
	_, err = Propose(w.dirs["v001"], t.TempDir(), change)
	expectError(t, err, "name a new one")
}
