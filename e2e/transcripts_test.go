package e2e

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// exported returns a claim's export from one node, once that has verified, and has failed to with each of some texts changed.
func (l lab) exported(node int, id string, changed ...string) (d *dossier.Dossier) {
	l.Helper()
	one, err := client.New(client.Config{Nodes: l.Cluster.URLs()[node : node+1], Token: l.Info.Token, Network: l.Info.Network, PublicKey: l.Info.PublicKey})
	l.check(err)
	_, err = one.Export(l.ctx, id, func(v *client.Verifier, file []byte) (err error) {
		for _, text := range changed {
			if _, err := dossier.Verify(v, bytes.ReplaceAll(file, []byte(text), []byte(text+"x"))); !errors.Is(err, client.ErrBadProof) {
				l.Errorf("with another %s it gives %v", text, err)
			}
		}
		d, err = dossier.Verify(v, file)
		return err
	})
	l.check(err)
	return d
}

// awaitCopies waits until a transcript is in a folder of the right number of validators.
func (l lab) awaitCopies(folder, digest string, isRight func(int) bool) {
	l.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		copies := 0
		for _, n := range l.Cluster.Nodes {
			found, _ := filepath.Glob(filepath.Join(n.Home.TranscriptsDir(), folder, "*", digest))
			copies += len(found)
		}
		if isRight(copies) {
			return
		} else if time.Now().After(deadline) {
			l.Fatalf("it has %d copies", copies)
		}
	}
}

func TestAPayoutsPagesFollowItIntoTheArchive(t *testing.T) {
	sideBySide(t)
	l := lab{t, startWith(t, dev.Options{Validators: 4, AppealWindow: time.Second, Archive: t.TempDir(), Keep: 2 * time.Second}), t.Context()}
	l.insurePort("port_closure", "kessa")
	l.report(closure("kessa", "squall", 60))
	paid := l.ask("kessa", "squall")
	l.wait(paid, client.UntilFinal)
	digest := l.exported(0, paid).Transcripts[0].Digest
	l.awaitCopies("*", digest, func(n int) bool { return n == 0 })
	if l.exported(1, paid).Transcripts[0].Shown == nil {
		t.Error("it has left every disk, and is not in the archive")
	}
}

func TestAPayoutsExportHasItsModelsAndPages(t *testing.T) {
	sideBySide(t)
	l := lab{t, startWith(t, dev.Options{Validators: 7, AppealWindow: time.Second}), t.Context()}
	l.insurePort("port_closure", "kessa")
	l.report(closure("kessa", "squall", 60), closure("kessa", "breeze", 3))
	denied := l.ask("kessa", "breeze")
	l.expectFinal(denied, 0, 0)
	paid := l.ask("kessa", "squall")
	l.wait(paid, client.UntilFinal)
	if d := l.exported(0, denied); d.Transcripts != nil {
		t.Errorf("a claim that paid nothing has %+v", d.Transcripts)
	}

	d := l.exported(0, paid, `"text":"`, `"question":"`, `"instructions":"`, `"model":"`)
	round := d.Record.Rounds[0]
	for _, seat := range round.Seats {
		if (seat.Model != "") != (seat.Committed > 0) {
			t.Errorf("a seat is %+v", seat)
		}
	}
	quoting := dossier.CitingSeat{Hearing: round.Number, Validator: round.Evidence[0].Validator}
	i := slices.IndexFunc(d.Transcripts, func(t dossier.Transcript) bool { return slices.Contains(t.CitedBy, quoting) })
	if i < 0 || d.Lacking() > 0 {
		t.Fatalf("the transcripts are %+v", d.Transcripts)
	}
	for n, quoted := range round.Evidence {
		if page := d.Transcripts[i].Shown.Pages[n]; page.URL != quoted.URL || !strings.Contains(page.Text, quoted.Passage) || page.Question == "" {
			t.Errorf("%+v is not from %+v", quoted, page)
		}
	}

	l.awaitCopies("kept", d.Transcripts[i].Digest, func(n int) bool { return n >= certificate.TranscriptCopies })
	l.Cluster.Nodes[quoting.Validator].Kill()
	for node := range l.Cluster.Nodes {
		if node != quoting.Validator && l.exported(node, paid).Transcripts[i].Shown == nil {
			t.Errorf("validator %d cannot find the transcript without its seat", node)
		}
	}
}
