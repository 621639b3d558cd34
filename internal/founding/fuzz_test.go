package founding

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// fixedFounder has the same keys in each of the fuzzer's processes.
func fixedFounder(t testing.TB, v int) *Founder {
	f, err := founderOf([]byte{byte(v)}, fmt.Sprintf("v%03d", v), hall.Member{Operator: "o", Family: "f"}, fmt.Sprint("host:", v+1))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// fixedChange is a change to a network that is the same in each of them too.
// Its parties come with it, in order.
func fixedChange(t testing.TB) (*meeting, []*speaker) {
	m := &meeting{TB: t}
	charter := Charter{Name: "test", Hall: hall.DefaultConfig(nil), CheckpointEvery: 1}
	for v := range 4 {
		charter.Cards = append(charter.Cards, fixedFounder(t, v).Card)
	}
	group, shares, err := seal.Deal(4, g2{}.XOF(nil))
	m.check(err)
	genesis, _, err := charter.genesis(group, "").Encode()
	m.check(err)
	history, err := newHistory(genesis, nil)
	m.check(err)
	newcomer := fixedFounder(t, 4)
	m.Folder, err = conveneChange(t.TempDir(), Change{Add: []Card{newcomer.Card}, Remove: []string{"v003"}, Set: map[string]string{"committee": "3"}}, history)
	m.check(err)
	speakers := make([]*speaker, 5)
	for v, secret := range append(shares, newcomer.exchange()) {
		s, _ := m.speaker(fixedFounder(t, v).signing(), secret)
		speakers[s.self] = s
	}
	return m, speakers
}

func FuzzCard(f *testing.F) {
	file, _ := json.Marshal(fixedFounder(f, 0).Card)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if card, err := ParseCard(file); err == nil {
			pointOf(card.Exchange)
		}
	})
}

func FuzzCharter(f *testing.F) {
	m, _ := fixedChange(f)
	change, err := os.ReadFile(filepath.Join(m.Dir, changeFile))
	m.check(err)
	founding, err := meet(f, 4).Charter.Encode()
	m.check(err)
	f.Add(change)
	f.Add(founding)
	f.Fuzz(func(t *testing.T, file []byte) {
		_, _ = Begin(file)
		_, _ = beginChange(file, m.History)
		var change Change // as its proposer would tidy it, to get past the check of its form
		if json.Unmarshal(file, &change) == nil {
			file, _ = change.encode(m.History)
			_, _ = beginChange(file, m.History)
		}
	})
}

// FuzzMessage lets one validator sign anything in one round, or as its help to
// another. The rest must still reach an epoch, and their shares of it.
func FuzzMessage(f *testing.F) {
	play := func(t testing.TB, forge func(Round, *message)) {
		m, speakers := fixedChange(t)
		liar := speakers[0]
		lie := func(signed []byte) []byte {
			said, err := m.open(signed)
			m.check(err)
			forge(m.Round(), said)
			said.From, said.After = liar.self, m.after
			return said.sign(liar.signing)
		}
		for m.Round() < Done {
			for _, s := range speakers {
				signed, err := s.speak()
				if m.check(err); s == liar {
					signed = lie(signed)
				}
				m.check(m.Post(s.name, signed))
			}
			m.check(m.close())
		}
		_, err := m.History.Chain.Last().Next(m.Document())
		m.check(err)
		for _, s := range speakers[:3] {
			own, err := s.share()
			if s != liar { // which may have cheated itself
				m.check(err)
			}
			help, err := s.mend(own, "v004", []string{"v000", "v001", "v002"})
			if m.check(err); s == liar {
				help = lie(help)
			}
			m.check(publish(m.mendFile("v004", s.name), help))
		}
		want, err := speakers[3].share()
		m.check(err)
		if got, err := speakers[3].mended(m.Folder); err == nil && got != want {
			t.Error("false help passed")
		}
	}
	play(f, func(round Round, said *message) { f.Add(uint8(round), record.Encode(said)) })
	f.Fuzz(func(t *testing.T, in uint8, body []byte) {
		var forged message
		if record.Decode(body, &forged) != nil {
			return
		}
		play(t, func(round Round, said *message) {
			if round == Round(in)%(Done+1) {
				*said = forged
			}
		})
	})
}

func FuzzMinutes(f *testing.F) {
	m, speakers := fixedChange(f)
	var minutes []byte
	for _, s := range speakers[:3] {
		signed, err := s.speak()
		m.check(err)
		minutes = append(minutes, record.Encode(signed)...)
	}
	f.Add(minutes)
	f.Fuzz(func(t *testing.T, minutes []byte) {
		c := *m.Ceremony
		if err := c.Admit(minutes); (err == nil) != (c.Round() == Checking) {
			t.Errorf("got %v, and the round %q is open", err, c.Round())
		}
	})
}

// FuzzEpoch offers its input as a document, and as an epoch that everyone has
// signed. A node must be able to begin any that passes.
func FuzzEpoch(f *testing.F) {
	m, speakers := fixedChange(f)
	sign := func(body []byte) []byte {
		document := epoch.Document{Epoch: body}
		for _, s := range speakers {
			document.Signatures = append(document.Signatures, document.Sign(s.number, s.signing))
		}
		return document.Encode()
	}
	before, draft := m.History.Chain.Last(), *m.Draft
	draft.Seal.Members = slices.Clone(draft.Seal.Members)
	draft.Seal.Members[4] = before.Seal.Key
	_, err := before.Next(sign(draft.Document().Epoch))
	m.check(err)
	f.Add([]byte(draft.Document().Epoch))
	f.Add(sign(draft.Document().Epoch))
	for _, unsound := range []seal.PublicKey{{}, {1}} {
		draft.Seal.Members[4] = unsound
		f.Add([]byte(draft.Document().Epoch))
	}
	genesis, network, err := home.ParseGenesis(m.History.genesis)
	m.check(err)
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, _ = before.Next(file); !json.Valid(file) {
			return
		}
		next, err := before.Next(sign(file))
		if err != nil {
			return
		}
		for _, v := range next.Members() {
			if len(next.Validators[v].Key) != ed25519.PublicKeySize || !next.Seal.Holds(v) {
				t.Errorf("validator %d lacks a key", v)
			}
		}
		if _, err := seal.NewCollector(network, next.Seal); err != nil {
			t.Errorf("the epoch passed, and the collector refuses it: %v", err)
		}
		h, err := hall.New(next.Hall, hall.Host{})
		if err != nil {
			t.Fatalf("the epoch passed, and the hall refuses it: %v", err)
		}
		h.Apply(hall.Block{Height: 1, Time: genesis.Time})
	})
}
