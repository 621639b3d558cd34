package founding

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

type meeting struct {
	testing.TB
	*Folder
	founders []*Founder
}

func (m *meeting) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func expectError(t testing.TB, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v; want an error with %q", err, want)
	}
}

func meet(t testing.TB, n int) *meeting {
	m := &meeting{TB: t}
	charter := Charter{Name: "test", Hall: hall.DefaultConfig(nil), CheckpointEvery: time.Minute}
	for v := range n {
		f, err := NewFounder(fmt.Sprintf("v%03d", v), hall.Member{Operator: fmt.Sprint("o", v), Family: "f"}, fmt.Sprint("host:", v+1))
		m.check(err)
		m.founders, charter.Cards = append(m.founders, f), append(charter.Cards, f.Card)
	}
	var err error
	m.Folder, err = Convene(t.TempDir(), charter)
	m.check(err)
	return m
}

// cheats alter the messages of some founders. A nil one keeps its founder silent.
type cheats map[int]func(*message)

func (m *meeting) speak(cheats cheats) {
	m.Helper()
	for v, f := range m.founders {
		cheat, cheating := cheats[v]
		if cheating && cheat == nil {
			continue
		}
		signed, err := f.Speak(m.Ceremony)
		m.check(err)
		if cheating {
			said, err := m.open(signed)
			m.check(err)
			cheat(said)
			signed = said.sign(f.signing())
		}
		m.check(m.Post(f.Card.Name, signed))
	}
}

func (m *meeting) close() error {
	minutes, _ := m.Gather()
	return m.Close(minutes)
}

func (m *meeting) hold(rounds ...cheats) {
	m.Helper()
	for _, cheats := range rounds {
		m.speak(cheats)
		m.check(m.close())
	}
}

func wrong(holder int) func(*message) {
	return func(m *message) { m.Pieces[holder] = m.Pieces[(holder+1)%len(m.Pieces)] }
}

func TestEveryFounderGetsAShareThoughTwoOfSevenMisbehave(t *testing.T) {
	absent := cheats{5: nil, 6: nil}
	for name, story := range map[string]struct {
		rounds  [4]cheats
		leftOut []string
	}{
		"all are honest":            {},
		"two are absent":            {[4]cheats{absent, {6: nil}, absent, absent}, []string{"v005", "v006"}},
		"two deal and leave":        {[4]cheats{nil, {6: nil}, absent, absent}, nil},
		"a false piece is mended":   {[4]cheats{{5: wrong(0)}}, nil},
		"a false piece is not":      {[4]cheats{{5: wrong(0), 6: wrong(1)}, nil, {5: nil, 6: func(m *message) { m.Answers[1] = seal.Secret{1} }}}, []string{"v005", "v006"}},
		"malformed deals":           {[4]cheats{{5: func(m *message) { m.Commitments[1][9]++ }, 6: func(m *message) { m.Pieces = nil }}}, []string{"v005", "v006"}},
		"false complaints":          {[4]cheats{1: {5: func(m *message) { m.Complaints = []partyID{0, 0, 0, 0, 1, 2, 3, 4, 99} }}}, nil},
		"an answer to no complaint": {[4]cheats{2: {5: func(m *message) { m.Answers = map[partyID]seal.Secret{0: {1}} }}}, nil},
		"another genesis is signed": {[4]cheats{3: {5: func(m *message) { m.Network[0]++ }}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			m := meet(t, 7)
			m.hold(story.rounds[:]...)
			observer, err := Open(m.Dir)
			m.check(err)
			if !bytes.Equal(observer.Conclusion().Genesis, m.Conclusion().Genesis) {
				t.Error("an observer reached another genesis")
			}
			if got := slices.Sorted(maps.Keys(m.Conclusion().LeftOut)); !slices.Equal(got, story.leftOut) {
				t.Errorf("left out %v; want %v", m.Conclusion().LeftOut, story.leftOut)
			}
			m.expectSeal(m.founders[:4])
			m.expectSeal(m.founders[3:])
		})
	}
}

func (m *meeting) expectSeal(signers []*Founder) {
	genesis, network, err := home.ParseGenesis(m.Conclusion().Genesis)
	m.check(err)
	collector, err := seal.NewCollector(network, genesis.Seal)
	m.check(err)
	collector.Expect(1, record.Digest{})
	for _, f := range signers {
		self, keys, err := f.Keys(m.Ceremony)
		m.check(err)
		collector.Add(self, keys.Seal.Sign(network, 1, record.Digest{}))
	}
	if seals, blamed, err := collector.Combine(1); len(seals) != 1 || err != nil {
		m.Errorf("the shares make no seal: %v; blamed %v", err, blamed)
	}
}

func (m *meeting) help(helper partyID, holder string, team []string) ([]byte, error) {
	s, err := m.founders[helper].at(m.Ceremony)
	m.check(err)
	own, err := s.share()
	m.check(err)
	return s.mend(own, holder, team)
}

func TestAnAbsentFounderThatWasCheatedIsMended(t *testing.T) {
	m := meet(t, 7)
	m.hold(cheats{0: nil, 6: wrong(0)}, cheats{0: nil}, cheats{0: nil}, cheats{0: nil})
	dir := t.TempDir()
	_, err := Init(dir, m.founders[0], home.Settings{Slots: 1})
	m.check(err)
	_, err = Step(dir, m.Folder)
	expectError(t, err, "[v006] dealt it false pieces")
	_, err = m.help(1, "v000", []string{"v001", "v001", "v001", "v001"})
	expectError(t, err, "exactly 4 validators")

	mend := func(team ...string) error {
		ids, err := m.holdersNamed(team)
		m.check(err)
		for _, v := range ids {
			helper := m.founders[v]
			signed, err := m.help(v, "v000", team)
			m.check(err)
			if v == 6 {
				said, _ := m.open(signed)
				said.Pieces[0][100]++
				signed = said.sign(helper.signing())
			}
			m.check(publish(m.mendFile("v000", helper.Card.Name), signed))
		}
		_, err = Step(dir, m.Folder) // which checks the share against the genesis
		return err
	}
	expectError(t, mend("v001", "v002", "v003", "v006"), "v006 gave false help")
	m.check(mend("v005", "v001", "v002", "v003"))
}

func TestAMissingDealMakesNobodyPublishAPiece(t *testing.T) {
	m := meet(t, 4)
	m.hold(cheats{3: nil}, nil)
	if got := m.complainants(3); got != nil {
		t.Errorf("%v complained", got)
	}
}

func TestARoundNeedsOverTwoThirds(t *testing.T) {
	m := meet(t, 7)
	m.speak(cheats{0: nil, 1: nil, 2: nil})
	expectError(t, m.close(), "only 4 of 7 founders")
	minutes, _ := m.Gather()
	expectError(t, m.Close(append(minutes, minutes...)), "twice")
	minutes[len(minutes)-1]++
	expectError(t, m.Close(minutes), "not signed")
	m.hold(nil)
}

func TestRewrittenMinutesCannotFoundASecondNetwork(t *testing.T) {
	m := meet(t, 4)
	m.hold(nil, nil)
	answers := m.minutesFile()
	m.hold(nil)
	m.speak(nil)

	m.check(os.Remove(answers))
	var err error
	m.Folder, err = Open(m.Dir)
	m.check(err)
	m.check(os.Remove(m.MessageFile("v003")))
	m.check(m.close())
	expectError(t, m.close(), "only 0 of 4")
	_, err = m.founders[0].Speak(m.Ceremony)
	expectError(t, err, "the minutes have been changed")
}

// The first founding has ended, with a founder that the others would rather be without.
func TestFoundersBeginAgainWithTheirCardsUnlessANodeHasRun(t *testing.T) {
	w := found(t, 7)
	first, charter := w.home("v000").Network, w.Charter
	charter.Cards = charter.Cards[:6]
	var err error
	w.Folder, err = Convene(t.TempDir(), charter)
	w.check(err)

	log := w.home("v004").LogDir()
	w.check(os.MkdirAll(log, 0o700))
	w.refuses("v004", "may have served")
	w.check(os.Remove(log))
	w.hold(nil, nil, nil, nil)
	w.check(os.Remove(w.home("v005").MarkFile())) // as if it had come from a backup
	if w.refuses("v005", "may have served"); w.home("v005").Network != first {
		t.Error("a validator that may have served has lost its network")
	}
	for _, name := range []string{"v000", "v004", "v000"} {
		if w.step(name); w.home(name).Network != w.Conclusion().Network {
			t.Errorf("%s is not in the second network", name)
		}
	}
}

func TestTheSameCharterDoesNotReplaceANetwork(t *testing.T) {
	w := found(t, 4)
	var err error
	w.Folder, err = Convene(t.TempDir(), w.Charter)
	w.check(err)
	for _, f := range w.founders {
		clear(f.Signed)
	}
	w.meeting.hold(nil, nil, cheats{3: nil}, nil)
	w.refuses("v000", "already holds")
}

func TestTheOrderOfCardsChangesNothing(t *testing.T) {
	m := meet(t, 4)
	charter := m.Charter
	slices.Reverse(charter.Cards)
	_, err := Convene(m.Dir, charter)
	m.check(err)
	charter.Name = "other"
	_, err = Convene(m.Dir, charter)
	expectError(t, err, "is another charter")
}

func TestBadCharters(t *testing.T) {
	m := meet(t, 4)
	cards := m.Charter.Cards
	neighbour, err := NewFounder("neighbour", cards[0].Member, cards[0].Addr)
	m.check(err)
	edited := neighbour.Card
	edited.Addr = "elsewhere:1"
	for want, cards := range map[string][]Card{
		"4 to 4096 validators, not 3": cards[:3],
		"have the same name":          append(cards[:4:4], cards[0]),
		"have the same address":       append(cards[:4:4], neighbour.Card),
		"not signed by its key":       append(cards[:4:4], edited),
		"cannot be a name":            append(cards[:4:4], Card{Validator: home.Validator{Name: "../x"}}),
	} {
		charter := m.Charter
		charter.Cards = cards
		_, err := charter.Encode()
		expectError(t, err, want)
	}
	_, err = ParseCard([]byte(`{"name": `))
	expectError(t, err, "not a validator's card")
	_, err = Begin([]byte(`{"version": 99, "novelty": true}`))
	expectError(t, err, "rules are of version 99")
}

// `found join` and `change join` say that it is safe to stop them and run them again.
// Each case stops the last step at one of its files, or else `init`, which makes another key when it is run again.
func TestJoiningGoesOnAfterACrashInItsLastStep(t *testing.T) {
	m := meet(t, 4)
	m.hold(nil, nil, nil, nil)
	initWith := func(f *Founder) func(dir string) error {
		return func(dir string) error { _, err := Init(dir, f, home.Settings{Slots: 1}); return err }
	}
	begin, firstTry := initWith(m.founders[1]), initWith(m.founders[2])
	step := func(dir string) error { _, err := Step(dir, m.Folder); return err }
	mark := func(dir string) string { file, _ := os.ReadFile(filepath.Join(dir, "signed")); return string(file) }
	unbroken := t.TempDir()
	m.check(begin(unbroken))

	for command, files := range map[string][]string{
		"join": {home.KeysFile, home.SettingsFile, genesisFile},
		"init": {"signed", home.FounderFile},
	} {
		for _, file := range files {
			t.Run(command+" at "+file, func(t *testing.T) {
				dir, stopped := t.TempDir(), firstTry
				if command == "join" {
					m.check(begin(dir))
					stopped = step
				}
				obstacle := filepath.Join(dir, file+".new", "in the way")
				if m.check(os.MkdirAll(obstacle, 0o700)); stopped(dir) == nil {
					t.Fatal("it did not stop")
				}
				if m.check(os.RemoveAll(filepath.Dir(obstacle))); command == "init" {
					m.check(begin(dir))
				}
				if err := step(dir); err != nil {
					t.Errorf("running it again: %v", err)
				} else if mark(dir) == "" || mark(dir) != mark(unbroken) {
					t.Error("it is ready to run, and has no mark of its own key: it may not help to start the log")
				}
			})
		}
	}
}

// The backup is from before the ceremony, and the key may have voted for months since.
func TestJoiningAgainFromABackupMakesNoMark(t *testing.T) {
	joinFromABackup := func(w *network, name string, ceremony func()) {
		var backup bytes.Buffer
		w.check((&home.Home{Dir: w.dirs[name]}).Archive(&backup, ""))
		if ceremony(); !exists(w.dirs[name], "signed") {
			t.Errorf("%s has no mark in its first directory", name)
		}
		w.dirs[name] = t.TempDir()
		_, err := home.Restore(&backup, w.dirs[name])
		w.check(err)
		if w.step(name); exists(w.home(name).Dir, "signed") {
			t.Errorf("%s was restored, and has a mark that says that it never voted", name)
		}
	}
	w := &network{meeting: meet(t, 4), dirs: map[string]string{}}
	for _, f := range w.founders {
		w.init(f)
	}
	joinFromABackup(w, "v001", func() {
		w.meeting.hold(nil, nil, nil, nil)
		for _, f := range w.founders {
			w.step(f.Card.Name)
		}
	})
	w.propose(Change{Add: w.card("newcomer")})
	joinFromABackup(w, "newcomer", func() { w.hold(nil, nil, nil, nil); w.step("newcomer") })
}
