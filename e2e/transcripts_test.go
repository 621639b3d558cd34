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

	deadline := time.Now().Add(patience)
	for digest, copies := d.Transcripts[i].Digest, 0; copies < certificate.TranscriptCopies; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it has only %d copies", copies)
		}
		copies = 0
		for _, n := range l.Cluster.Nodes {
			found, _ := filepath.Glob(filepath.Join(n.Home.TranscriptsDir(), "kept", "*", digest))
			copies += len(found)
		}
	}
	l.Cluster.Nodes[quoting.Validator].Kill()
	for node := range l.Cluster.Nodes {
		if node != quoting.Validator && l.exported(node, paid).Transcripts[i].Shown == nil {
			t.Errorf("validator %d cannot find the transcript without its seat", node)
		}
	}
}
