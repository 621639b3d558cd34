package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	export "github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	rules "github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

// -record-rules is given by scripts/fingerprint. It is off, or the test could never fail. There is no gain to measure; see journal/upgrade.md.
var recordRules = flag.Bool("record-rules", false, "record the log that the rules' fingerprint is taken from, and that fingerprint")

const (
	recordingFile = "testdata/rules.log.zst"
	behaviourFile = "../../epoch/behaviour.txt"
)

// The log is recorded, so a change to the judge, the lab or a comment leaves the fingerprint as it is.
// It moves with any change to what the hall makes of that log: an entry, a reply, a notice, a result or the state.
func TestRulesMatchTheirFingerprint(t *testing.T) {
	if *recordRules {
		saveRecording(t)
		return
	}
	var r recording
	err := record.Decode(must(must(zstd.NewReader(nil)).DecodeAll(must(os.ReadFile(recordingFile)), nil)), &r)
	if err != nil || r.behaviour() != rules.Behaviour() {
		t.Fatalf("The rules have changed. If that is meant, raise record.Rules unless it is above epoch.Released, and run scripts/fingerprint.")
	}
	r.Config.MaxAppeals++
	if r.behaviour() == rules.Behaviour() {
		t.Error("the fingerprint does not show a change of the rules")
	}
}

func saveRecording(t *testing.T) {
	if rules.Version <= rules.Released {
		t.Fatalf("version %d of the rules has been released; raise record.Rules, and have internal/upgrade read the data of this one", rules.Version)
	}
	s, o := parse(recorded), options()
	r := recording{Config: newStage(s, o).config()}
	o.tap = func(b hall.Block) hall.Block { r.add(b); return b }
	must(Run(t.Context(), s, o))
	for _, request := range tourOfTheBooks() {
		last := r.Blocks[len(r.Blocks)-1]
		batch := &record.Batch{Height: last.Block.Height, Records: record.Records{Requests: []record.Request{request}}}
		r.add(hall.Block{
			Height: last.Block.Height + 1, Time: time.Unix(0, last.Nanos).Add(time.Second),
			Batches: []record.Verified{{Batch: batch}}, Seals: []hall.Seal{{Height: last.Block.Height, Seed: record.Digest{1}}},
		})
	}
	for file, content := range map[string][]byte{
		recordingFile: must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))).EncodeAll(record.Encode(r), nil),
		behaviourFile: []byte(r.behaviour() + "\n"),
	} {
		if err := os.WriteFile(file, content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

const recorded = `
duration: 40s
cluster: {validators: 16}
policies: {count: 24, places: 8}
load: {rate: 3, fraud: 0.1, resend: 0.2, repeat: 0.1}
web: {silent: 0.2}
appeals: {share: 0.3, wronged: 0.5}
stories: [{at: 5s, claims: 20, over: 20s, places: 2, policies: 5}]
faults:
  liars: {cheat: 0.07, contrarian: 0.07, withhold: 0.07}
  events:
    - {at: 12s, do: web_outage, share: 1, for: 8s}
    - {at: 28s, do: model_outage, share: 0.25, for: 5s}
`

// tourOfTheBooks has the kinds of request that no scenario sends.
func tourOfTheBooks() (requests []record.Request) {
	send := func(kind record.Kind, subject, body string) {
		r := record.Request{Kind: kind, App: traffic.Payer, Subject: subject, Body: []byte(body)}
		if r.Check() != nil {
			r.Key = fmt.Sprint("tour-", len(requests))
		}
		requests = append(requests, r)
	}
	for _, name := range examples.All {
		send(record.Publish, "", string(examples.Source(name))+"\nversion: 9\n")
	}
	const policy = `"params": {"sites": ["http://a.example", "http://b.example"], "place": "kessa", "threshold_hours": 48, "payout": 10, "cover": 25}`
	send(record.Create, "port_closure@9", `[{"id": "tour", "cover": {"until": "2028-01-01T00:00:00Z"}, "watch": {"every": "5s"}, `+policy+`}]`)
	send(record.Amend, "tour", `{"params": {"cover": 40}}`)
	send(record.Amend, "tour", `{"params": {"place": "brill"}}`)
	send(record.Renew, "tour", `{"until": "2029-01-01T00:00:00Z"}`)
	send(record.AskAll, "tour", `{}`)
	send(record.Watch, "tour", `{"every": "1h"}`)
	send(record.Cancel, "tour", `{"from": "2028-06-01T00:00:00Z"}`)
	send(record.Configure, "", `{"keepers": [1, 2]}`)
	send(record.SetCap, "", `{"daily": 1}`)
	send(record.Ask, "tour", `{}`)
	return requests
}

// A recording is all that a hall was given.
type recording struct {
	Config hall.Config
	Blocks []recordedBlock
}

type recordedBlock struct {
	Block hall.Block
	Nanos int64 // its time, which the encoding would round
}

func (r *recording) add(b hall.Block) {
	r.Blocks = append(r.Blocks, recordedBlock{b, b.Time.UnixNano()})
}

// behaviour digests all that nodes must agree on.
func (r *recording) behaviour() string {
	sum, ended, key := sha256.New(), endings{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	h := must(hall.New(r.Config, hall.Host{
		Archive: ended, Serves: func(record.Validator) bool { return false },
		Host: accounts.Host{Signed: func(r *record.Request, _ ed25519.PublicKey) bool { return !liar.Forged(r) }},
	}))
	sum.Write(record.Encode(contract.Tables())) // A recorded log meets few of their entries.
	for _, b := range r.Blocks {
		b.Block.Time = time.Unix(0, b.Nanos)
		for _, batch := range b.Block.Batches {
			sum.Write(batch.Sign(record.Network{}, key))
		}
		effects := h.Apply(b.Block)
		for _, reply := range effects.Replies {
			sum.Write(record.Encode([]any{reply.Refusal == nil, reply.Bound}))
		}
		for _, q := range effects.Ended {
			ended[q.ID] = q.Request
			_, digest := certificate.Encode(q)
			sum.Write(record.Encode([]any{view.Result(q, digest), new(export.Digester).Digest(h, q)}))
		}
		sum.Write(record.Encode([]any{effects.NeedsSeal, view.AppendNotices(nil, h, effects)}))
	}
	for piece := range h.Freeze() {
		sum.Write(piece)
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// endings are a [hall.Archive].
type endings map[record.QuestionID]record.Digest

func (e endings) Ended(id record.QuestionID, request record.Digest) (same, ok bool) {
	earlier, ok := e[id]
	return ok && earlier == request, ok
}
