package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A terminal is a command that is still running, and what it has printed so far.
type terminal struct {
	founders
	mu     sync.Mutex
	output bytes.Buffer
	ended  chan error
}

func (f founders) begin(command, typed string) *terminal {
	t := &terminal{founders: f, ended: make(chan error, 1)}
	cmd := f.command(command)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(typed), t, t
	f.check(cmd.Start())
	go func() { t.ended <- cmd.Wait() }()
	return t
}

func (t *terminal) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.output.Write(p)
}

func (t *terminal) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.output.String()
}

// says waits until the command has printed these words.
func (t *terminal) says(words string) {
	t.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		over := len(t.ended) > 0 || t.ctx.Err() != nil
		if strings.Contains(t.String(), words) {
			return
		} else if over {
			t.Fatalf("want %q in:\n%s", words, t)
		}
	}
}

// ends waits until the command has succeeded with these words.
func (t *terminal) ends(words string) {
	t.Helper()
	if err := <-t.ended; err != nil || !strings.Contains(t.String(), words) {
		t.Fatalf("%v; want %q in:\n%s", err, words, t)
	}
}

// all has each operator run a command at once, on the directory of its name.
func (f founders) all(command, want string, names ...string) {
	f.Helper()
	var terminals []*terminal
	for _, name := range names {
		terminals = append(terminals, f.begin(command+" --dir "+name, "yes\n"))
	}
	for _, t := range terminals {
		t.ends(want)
	}
}

// foundTogether founds a network with three commands for each operator: init, found join and node.
func (f *founders) foundTogether(names ...string) {
	f.Helper()
	join := "found join shared --name harbour --set appeal_window=1s --admin admin=" + f.run("app keygen admin.key", "")
	for v, name := range names {
		if _, err := os.Stat(f.path(name)); err != nil {
			f.initialise(name, name, v)
		}
		join += fmt.Sprintf(" %s/%s.card", name, name)
	}
	last := names[len(names)-1]
	var waiting []*terminal
	for _, name := range names[:len(names)-1] {
		waiting = append(waiting, f.begin(join+" --dir "+name, ""))
	}
	waiting[0].says(`In the round "deal", waiting for ` + last + "\n")
	f.run(join+" --set committee=3 --dir "+last, "error: is another charter")
	f.run(join+" --dir "+last, "Run it with")
	for _, t := range waiting {
		t.ends("public key")
	}
	for v, name := range names {
		f.adopt(name, v)
	}
	f.launch()
}

// as gives a command of an application's the flags that it needs.
func (f founders) as(app, command string) string {
	return fmt.Sprintf("%s --node %s --network %s --public-key %s --app %s --key-file %s.key",
		command, strings.Join(f.Cluster.URLs(), ","), f.config.Network, f.config.PublicKey, app, app)
}

// This follows docs/OPERATING.md from the first command to the first settled claim,
// and on through a change of settings, a backup, a newcomer and a restore, under load.
func TestOperatorsFollowTheGuide(t *testing.T) {
	const page = "http://evening-post.example/port/tarn/gale"
	f := prepare(t, 6)
	f.check(os.WriteFile(f.path("passphrase"), []byte("correct horse\n"), 0o600))
	t.Setenv(home.PassphraseVariable, f.path("passphrase"))
	names := []string{"ada", "ben", "cho", "dia", "eli"}
	f.initialise("ada", "ada", 0)
	f.run("keys encrypt --dir ada", "are encrypted")
	f.begin("doctor --dir ada --url "+page, "").says("it has joined no network yet")
	f.foundTogether(names...)
	f.expectEncrypted("ada")

	f.run(f.as("admin", "app enrol acme "+f.run("app keygen acme.key", "")), "enrolled acme")
	f.run(f.as("acme", "contract create port_closure first --cover-from 2020-01-01T00:00:00Z "+string(f.policy("first", "kessa", `"threshold_hours":24`).Params)), "")
	f.run(f.as("acme", "ask first --wait final"), "paid 100")

	load := f.startLoad()
	defer load.stop()
	anyClaim := func(*client.Record) bool { return true }
	early := load.awaitClaim(anyClaim)

	// Settings need only signatures, and not everyone's.
	f.run("change propose longer --dir ben --set appeal_window=2s", "")
	f.run("change join longer --dir ada", "error: you did not agree")
	f.all("change join longer --away eli", "Epoch 1 has begun", names[:4]...)
	f.awaitEpoch(1)
	f.run("change settings --dir eli", "appeal_window=2s")
	if _, err := os.Stat(f.path("longer", "deal.ada")); err == nil {
		t.Error("a change of settings reshared the key")
	}
	f.begin("doctor --dir eli --url "+page, "").says("in epoch 1, and holds its share")
	load.awaitClaim(anyClaim)

	f.run("backup ada.backup --dir ada", "Saved")
	f.run("backup ben.backup --dir ben --unencrypted", "Saved")

	f.run("change propose grow --dir ben --add "+f.initialise("nia", "nia", 5), "")
	var staying []*terminal
	for _, name := range names {
		staying = append(staying, f.begin("change join grow --dir "+name, "yes\n"))
	}
	staying[0].says("waiting for nia\n")
	f.all("change join grow", "Run it now", "nia")
	staying[0].says("its node does not answer")
	nia := f.adopt("nia", 5)
	f.check(nia.Start())
	for _, t := range staying {
		t.ends("Epoch 2 has begun")
	}
	f.check(nia.WaitReady(f.ctx))
	f.expectEncrypted("ada")

	// One machine is lost whole, and its backup is from before that change. Another loses only its data.
	ada, ben := f.Cluster.Node(0), f.Cluster.Node(1)
	f.run("restore ada.backup --dir ada", "error: another validator is running")
	ada.Kill()
	f.check(os.RemoveAll(f.path("ada")))
	f.run("restore ada.backup --dir ada", "Restored. If validators have changed")
	f.all("change join grow", "is ready for epoch 2", "ada")
	f.check(ada.Start())
	f.check(ada.WaitReady(f.ctx))
	ben.Kill()
	f.run("restore ben.backup --dir ben", "error: may be newer than the backup")
	f.check(ben.Wipe())
	f.run("restore ben.backup --dir ben", "kept the keys")
	f.check(ben.Start())
	f.check(ben.WaitReady(f.ctx))
	for _, n := range []int{0, 1} {
		if said := string(f.read(f.Cluster.Node(n).LogFile())); strings.Contains(said, "damaged") {
			t.Errorf("the backup of a running node was not sound:\n%s", said)
		}
	}

	f.Cluster.Node(2).Kill() // the log now needs both of them, and the newcomer
	load.awaitClaim(anyClaim)
	f.check(f.Cluster.Start())
	f.check(f.Cluster.WaitReady(f.ctx))
	load.audit()
	if q, err := load.client.GetAt(f.ctx, 0, early, client.Now, 0); err != nil || q.Proof == nil {
		t.Errorf("the restored node gave %+v: %v", q, err)
	}
}

func (f founders) expectEncrypted(dir string) {
	f.Helper()
	shares, _ := os.ReadDir(f.path(dir, "shares"))
	files := []string{"keys.json"}
	for _, share := range shares {
		files = append(files, "shares/"+share.Name())
	}
	for _, name := range files {
		if json.Valid(f.read(f.path(dir, name))) {
			f.Errorf("%s of %s can be read", name, dir)
		}
	}
}

func TestOperatorsActInAnEmergency(t *testing.T) {
	sideBySide(t)
	f := prepare(t, 4)
	f.foundTogether("ada", "ben", "cho", "dia")
	f.run(f.as("admin", "app enrol acme "+f.run("app keygen acme.key", "")), "enrolled acme")
	f.run(f.as("acme", "contract create port_closure shaky "+string(f.policy("shaky", "kessa", `"threshold_hours":24`).Params)), "")
	f.insurePort("port_closure", "kessa")
	f.run("emergency suspend nobody --dir ada", "error: no application is named")
	f.run("emergency resume nobody --dir ada", "error: no application is named")
	f.run("emergency release nothing --dir ada", "error: no contract is named")

	for _, c := range []struct{ order, undo, refusal string }{
		{"suspend acme", "resume acme", "suspended"},
		{"quarantine shaky", "release shaky", "quarantined"},
	} {
		// Half are not enough.
		first := f.begin("emergency "+c.order+" --dir ada", "")
		f.run("emergency "+c.order+" --dir ben --no-wait", "votes that it needs")
		first.says("2 of the 3 votes that it needs; none yet from cho, dia")
		var acknowledged client.Question
		f.check(json.Unmarshal([]byte(f.run(f.as("acme", "ask shaky --json"), "")), &acknowledged))

		f.run("emergency "+c.order+" --dir cho", "in force")
		first.ends("in force")
		f.run(f.as("acme", "ask shaky"), "error: "+c.refusal)
		f.run(f.as("admin", "ask kessa --wait final"), "final")

		f.Cluster.Node(3).Kill()
		f.check(f.Cluster.Start())
		f.check(f.Cluster.WaitReady(f.ctx))
		f.run("emergency list --dir dia", c.order+": in force")
		f.all("emergency "+c.undo, "in force", "ben", "cho", "dia")
		f.run("emergency list --dir ada", "There are no orders")
		f.run(f.as("acme", "show "+acknowledged.ID+" --wait final"), "final")
		f.run(f.as("acme", "ask shaky"), "")
	}
}

func TestNewKeysAreHandedInOnlyOnceTheirNodeRuns(t *testing.T) {
	sideBySide(t)
	f := prepare(t, 5)
	f.foundTogether("ada", "ben", "cho", "dia")
	f.Cluster.Node(2).Stop() // The log can spare nobody else.
	f.run("change propose next --dir ada --replace "+f.initialise("dia", "dia-again", 4), "")
	ada, ben := f.begin("change join next --dir ada", "yes\n"), f.begin("change join next --dir ben", "yes\n")
	f.all("change join next", "", "cho", "dia-again")
	ada.says("its node does not answer")
	again := f.adopt("dia-again", 4)
	f.check(again.Start())
	ada.ends("Epoch 1 has begun")
	ben.ends("Epoch 1 has begun")
	f.check(again.WaitReady(f.ctx))
}
