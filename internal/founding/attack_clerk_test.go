package founding

import (
	"os"
	"path/filepath"
	"testing"
)

// One dealer cheats two of seven, and as clerk loses their complaints. Were that
// signed, three honest validators would hold shares, and a seal needs four.
func TestAClerkCannotPassOffTheCheatedAsAbsent(t *testing.T) {
	w := found(t, 7)
	w.propose(Change{Reshare: true})
	w.hold(tricks{"v000": func(m *message) { wrong(5)(m); wrong(6)(m) }})
	w.speak(nil)
	w.check(os.Remove(w.MessageFile("v005")))
	w.check(os.Remove(w.MessageFile("v006")))
	expectError(t, w.close(), "no check from v005, v006")
	if w.step("v002"); exists(w.Dir, "sign.v002") {
		t.Error("it signed")
	}
	w.hold(tricks{"v005": nil}) // The honest could spare one.
}

// One validator of four is a liar, and one honest operator is really away. The liar
// may have cheated it, and nobody could tell. Two honest shares would make no seal.
func TestAChangeWithOneTrulyAwayLeavesEnoughShares(t *testing.T) {
	for name, deal := range map[string]func(*message){"control": func(*message) {}, "the absent one is cheated": wrong(3)} {
		t.Run(name, func(t *testing.T) {
			w := found(t, 4)
			w.propose(Change{Reshare: true})
			w.hold(tricks{"v003": nil, "v000": deal})
			w.speak(tricks{"v003": nil})
			expectError(t, w.close(), "no check from v003")

			liar := tricks{"v000": nil} // does no more than it must
			w.hold(nil, nil, liar)
			w.speak(nil)
			w.begin()
			for _, name := range []string{"v001", "v002", "v003"} {
				h := w.home(name)
				if _, held := h.Share(w.Conclusion().Epoch.Seal.Members[h.Settings.Self]); !held {
					t.Errorf("%s has no share", name)
				}
			}
			w.expectSeals()
		})
	}
}

func TestAFoundingWaitsUntilTheHonestCouldSealAlone(t *testing.T) {
	m := meet(t, 4)
	m.hold(cheats{3: nil, 0: wrong(3)})
	m.speak(cheats{3: nil})
	expectError(t, m.close(), "no check from v003")
}

// The clerk closes the last round without two of them, submits, and burns the folder.
func TestAClerkCannotTakeTheSharesAwayWithTheFolder(t *testing.T) {
	w := found(t, 7)
	w.propose(Change{Add: w.card("zoe"), Remove: []string{"v000"}})
	w.hold(nil, nil, nil, tricks{"v006": nil, "zoe": nil})
	document := w.Document()
	w.check(w.home("v002").SaveEpochs([][]byte{document}))
	w.check(os.RemoveAll(w.Dir))

	copies, _ := filepath.Glob(filepath.Join(w.dirs["v002"], "changes", "1-*"))
	if len(copies) != 1 {
		t.Fatalf("a signer has the copies %v", copies)
	}
	for _, name := range []string{"v002", "v006", "zoe"} {
		var err error
		w.Folder, err = Open(copies[0])
		w.check(err)
		w.step(name)
	}
	w.begin()
	w.expectSeals()
}

// Its node could not read the share, while the same user's doctor would find it.
func TestAStepIsRefusedToAnyoneButTheDirectorysOwner(t *testing.T) {
	w := found(t, 4)
	w.propose(Change{Reshare: true})
	if os.Chown(w.dirs["v002"], os.Geteuid()+1, -1) != nil {
		t.Skip("only root could write in another's directory")
	}
	w.refuses("v002", "belongs to another user")
}
