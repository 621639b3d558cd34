package founding

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// One validator of four is a liar, and one honest operator is really away for the ceremony. The two
// others say so, truthfully, as docs/OPERATING.md allows. Nobody touches another's file or the minutes.
// The honest one then comes back. All three honest validators are running, so seals must go on.
func TestAChangeWithOneTrulyAwayLeavesEnoughShares(t *testing.T) {
	known.Bug(t, "N5")
	for name, deal := range map[string]func(*message){"control": func(*message) {}, "the absent one is cheated": wrong(3)} {
		t.Run(name, func(t *testing.T) {
			w, away := found(t, 4), tricks{"v003": nil}
			w.propose(Change{Reshare: true})
			w.hold(tricks{"v003": nil, "v000": deal}, away, away)
			for _, signer := range []string{"v001", "v002", "v000"} {
				if _, err := Step(w.dirs[signer], w.Folder, "v003"); err != nil {
					t.Skipf("nothing was signed, so nothing is lost: %v", err)
				}
			}
			w.check(w.close())
			w.begin() // The liar does nothing from here on.

			group, honest := w.Conclusion().Epoch.Seal, []string{"v001", "v002", "v003"}
			_, back := Step(w.dirs["v003"], w.Folder)
			holders := slices.DeleteFunc(slices.Clone(honest), func(name string) bool {
				h := w.home(name)
				_, held := h.Share(group.Members[h.Settings.Self])
				return !held
			})
			if len(holders) >= seal.Threshold(4) {
				return
			}
			t.Errorf("a seal needs %d shares, and of the honest only %v have one", seal.Threshold(4), holders)
			t.Logf("joining late: %v", back)
			t.Logf("mending: %v", Mend(w.dirs["v001"], w.Folder, "v003", holders))
			for _, name := range holders {
				h := w.home(name)
				_, held := h.Share(h.Genesis.Seal.Members[h.Settings.Self])
				t.Logf("%s still has its share from before: %v", name, held)
			}
			w.propose(Change{Replace: w.card("v003")})
			w.step(holders...)
			t.Logf("another change: %v", w.close())
		})
	}
}

// keysZeroOwnShare makes a deal that is true in every way, and by which the dealer's own new share is zero.
// The dealer needs only the pieces that the others have sent it, so it speaks last.
func keysZeroOwnShare(t testing.TB, f *Folder, s *speaker, team []partyID, weight func(partyID) kyber.Scalar) []byte {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	others := g2{}.Scalar()
	for _, dealer := range team {
		if dealer != s.self {
			signed, err := os.ReadFile(f.MessageFile(f.parties[dealer].name))
			check(err)
			m, err := f.open(signed)
			check(err)
			others.Add(others, g2{}.Scalar().Mul(weight(dealer), s.decrypt(m.Pieces[s.self])))
		}
	}
	own := g2{}.Scalar().Div(g2{}.Scalar().Neg(others), weight(s.self))
	slope := g2{}.Scalar().Div(g2{}.Scalar().Sub(own, s.dealt()), g2{}.Scalar().SetInt64(int64(s.number)+1))
	coefficients := append([]kyber.Scalar{s.dealt(), slope}, slices.Repeat([]kyber.Scalar{g2{}.Scalar()}, s.threshold()-2)...)

	m := &message{From: s.self, After: s.after}
	check(s.deal(m)) // for its proof of possession
	for i, c := range coefficients {
		key := keyOf(new(point).Mul(c, nil))
		m.Commitments[i] = key[:]
	}
	for holder := range partyID(s.holders) {
		piece := secretOf(share.CoefficientsToPriPoly(g2{}, coefficients).Eval(int(s.parties[holder].number)).V)
		sealed, err := ecies.Encrypt(g2{}, s.exchangeKey(holder), piece[:], sha256.New)
		check(err)
		m.Pieces[holder] = sealed
	}
	return m.sign(s.signing)
}

// A public share that is the identity passes the whole ceremony, and nothing that comes after it.
func TestAFoundingThatAllHaveSignedCanStart(t *testing.T) {
	known.Bug(t, "N9")
	m := meet(t, 4)
	m.speak(cheats{3: nil})
	liar, err := m.founders[3].at(m.Ceremony)
	m.check(err)
	m.check(m.Post("v003", keysZeroOwnShare(t, m.Folder, liar, []partyID{0, 1, 2, 3}, func(partyID) kyber.Scalar { return g2{}.Scalar().One() })))
	m.check(m.close())
	for m.Round() != Done {
		m.speak(nil)
		if err := m.close(); err != nil {
			t.Skipf("the ceremony has refused it, which is right: %v", err)
		}
	}
	genesis, network, err := home.ParseGenesis(m.Conclusion().Genesis)
	m.check(err)
	if _, err := seal.NewCollector(network, genesis.Seal); err != nil { // as every node does when it starts
		t.Errorf("all have signed, with %d left out, a genesis from which no node starts: %v", len(m.Conclusion().LeftOut), err)
	}
}

func TestAChangeThatAllHaveSignedCanBegin(t *testing.T) {
	known.Bug(t, "N9")
	w := found(t, 4)
	zoe := w.card("zoe")
	w.propose(Change{Add: zoe})
	w.speak(tricks{"v000": nil})
	liar, err := attend(w.dirs["v000"], w.Folder)
	w.check(err)
	team := []partyID{0, 1, 2}
	w.check(w.Post("v000", keysZeroOwnShare(t, w.Folder, liar.speaker, team, func(d partyID) kyber.Scalar { return w.weight(d, team, theKey) })))
	w.check(w.close())
	for away := (tricks{"v000": nil}); w.Round() != Done; {
		w.speak(away)
		if err := w.close(); err != nil {
			t.Skipf("the ceremony has refused it, which is right: %v", err)
		}
	}
	if _, err := w.History.Chain.Last().Next(w.Document()); err != nil {
		t.Errorf("the change is signed, with nobody left out, and the log will not take it: %v", err)
	}

	// "Tries do not disturb each other", and "propose it again in a new folder, with the same cards".
	Step(w.dirs["zoe"], w.Folder) // the end of its `change join`
	w.propose(Change{Add: zoe, Remove: []string{"v000"}})
	w.step("v000", "v001", "v002", "v003")
	if _, err := Step(w.dirs["zoe"], w.Folder); err != nil {
		t.Errorf("the newcomer can join no other change: %v", err)
	}
}

// `found join` and `change join` say that it is safe to stop them and run them again. The last step writes keys.json,
// settings.json, genesis.json and signed, in that order. Each case is the directory as a crash leaves it.
func TestJoiningGoesOnAfterACrashInItsLastStep(t *testing.T) {
	known.Bug(t, "N11")
	for name, unwritten := range map[string][]string{
		"control: before keys.json": {home.KeysFile, genesisFile, "signed"},
		"before genesis.json":       {genesisFile, "signed"},
		"before signed":             {"signed"},
	} {
		t.Run(name, func(t *testing.T) {
			w := found(t, 4)
			for _, file := range unwritten {
				w.check(os.Remove(filepath.Join(w.dirs["v000"], file)))
			}
			if _, err := Step(w.dirs["v000"], w.Folder); err != nil {
				t.Errorf("running it again: %v", err)
			} else if !exists(w.dirs["v000"], "signed") {
				t.Error("it is ready to run, and has no mark: it may not help to start the log")
			}
		})
	}
}
