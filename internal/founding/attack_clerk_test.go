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
	w.check(w.close())
	w.hold(nil)
	w.refuses("v002", "no check from v005, v006")
	if exists(w.Dir, "sign.v002") {
		t.Error("it signed")
	}
	w.away = []string{"ada"}
	w.refuses("v002", `no validator "ada"`)
	w.away = []string{"v005"} // and so one of the faulty two
	w.step("v002")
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
