package e2e

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// founders run the commands of docs/OPERATING.md, each on a directory of its own.
type founders struct {
	lab
	root    string
	program string // if not the usual

	world  string // its URL
	places []cluster.Place
	config client.Config
}

// run returns the output of a command, which must hold want. Unless want is an
// error's text, the command must succeed.
func (f founders) run(command, want string) string {
	f.Helper()
	out, err := f.command(command).CombinedOutput()
	want, fails := strings.CutPrefix(want, "error: ")
	if fails != (err != nil) || !strings.Contains(string(out), want) {
		f.Fatalf("tallyhall %s: %v; want %q in:\n%s", command, err, want, out)
	}
	return strings.TrimSpace(string(out))
}

func (f founders) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(f.ctx, cmp.Or(f.program, program), strings.Fields(line)...)
	cmd.Dir, cmd.Env = f.root, append(os.Environ(), "MODEL_KEY=unused")
	return cmd
}

func (f founders) path(name ...string) string { return filepath.Join(f.root, filepath.Join(name...)) }

// initialise makes the keys of a validator in dir, on one of the test's machines, and returns its card.
func (f founders) initialise(name, dir string, machine int) string {
	f.Helper()
	model := server.ModelConfig(f.world, machine)
	return f.run(fmt.Sprintf("init %s --dir %s --addr %s --api %s --family family-%d --model-url %s --model %s --model-key-env MODEL_KEY --proxy %s",
		name, dir, f.places[machine].Peer, f.places[machine].API, machine%3, model.BaseURL, model.Name, server.WebConfig(f.world, machine).Proxy), ".card")
}

// adopt adds the validator in dir to the cluster. Its Index is that of its machine.
func (f founders) adopt(dir string, machine int) *cluster.Node {
	f.Helper()
	h, err := home.Load(f.path(dir))
	f.check(err)
	n := &cluster.Node{
		Index: machine, Home: h, URL: "http://" + f.places[machine].API,
		Command: []string{program, "node", "--dir", h.Dir}, Env: []string{"MODEL_KEY=" + server.ModelConfig(f.world, machine).Key},
	}
	f.Cluster.Nodes = append(f.Cluster.Nodes, n)
	return n
}

// prepare starts the simulated world, and finds ports for some machines.
func prepare(t *testing.T, machines int) founders {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	w := world.Dev(machines)
	f := founders{lab: lab{t, &dev.Dev{World: server.New(w), Info: dev.Info{Sites: w.Sites()}, Cluster: new(cluster.Cluster)}, ctx}, root: t.TempDir()}
	listener, err := ports.Listen()
	f.check(err)
	go f.World.Serve(ctx, listener)
	f.world = "http://" + listener.Addr().String()
	f.places, err = cluster.Loopback(machines, 0)
	f.check(err)
	return f
}

// found founds a network of seven by hand, of whom one cheats and one is absent.
// It starts all but the cheat, and leaves three machines spare.
func found(t *testing.T) (_ founders, step string) {
	f := prepare(t, 10)
	names := []string{"ada", "ben", "cho", "dia", "eli", "late", "liar"}
	honest := names[:5]

	var cards []string
	for v, name := range names {
		cards = append(cards, f.initialise(name, name, v))
	}
	f.run("init ada --dir ada --addr host:1 --family other", "error: already holds a validator's keys")

	charter := "found charter shared --name harbour --time 2025-06-01T12:00:00Z --set appeal_window=1s --admin admin=" + f.run("app keygen admin.key", "") + " "
	f.run(charter+strings.Join(cards[:3], " "), "error: 4 to 4096 validators, not 3")
	f.run(charter+strings.Join(cards, " ")+" "+cards[0], "error: the cards of ada and ada have the same name")
	f.run(charter+strings.Join(cards, " ")+" ada/settings.json", "error: not a validator's card")
	_, id, _ := strings.Cut(f.run(charter+strings.Join(cards, " "), "Warning: All answers stop while the provider of the model family family-0"), "\n")
	step = "found step shared --charter " + id + " --dir "
	f.run("found step shared --charter 1234 --dir ada", "error: not the one that you agreed to")

	f.run(step+"liar", "deal")
	f.falsifyDeal("liar")
	for _, round := range []string{"deal", "check", "answer", "sign"} {
		f.run("found close shared", "error: the round needs 5")
		for _, name := range honest {
			f.run(step+name, round)
		}
		if round == "check" { // Five would be too few, if two of them were faulty.
			f.run("found close shared", "error: no check from late, liar")
			f.run(step+"liar", round)
		}
		f.run("found close shared", "late: it has not spoken")
	}
	f.run("found status shared --genesis genesis.json", "liar: it gave no true answer to the complaint of ada")
	f.run(strings.Replace(step, "step", "mend", 1)+"ada --for late --helpers ada,ben", "error: exactly 4 validators")
	published, err := os.ReadFile(f.path("genesis.json"))
	f.check(err)
	_, network, err := home.ParseGenesis(published)
	f.check(err)

	// The liar's deal does not count, so the founder that missed every round needs no help.
	for v, name := range names[:6] {
		f.run(step+name, fmt.Sprintf("validator %d of the network %s", v, network))
		f.adopt(name, v)
	}
	f.launch()
	return f, step
}

// launch starts the founders' nodes, and publishes a template as the administrator.
func (f *founders) launch() {
	ctx, genesis, network := f.ctx, f.Cluster.Nodes[0].Home.Genesis, f.Cluster.Nodes[0].Home.Network
	f.Cluster.Genesis = genesis
	f.Cleanup(f.Cluster.Stop)
	describeOnFailure(f.T, f.Cluster)
	f.check(f.Cluster.Start())
	f.check(f.Cluster.WaitReady(ctx))

	text, err := os.ReadFile(f.path("admin.key"))
	f.check(err)
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	f.check(err)
	// This client accepts only results whose proofs verify under the founders' key.
	f.config = client.Config{Nodes: f.Cluster.URLs(), App: "admin", Key: ed25519.NewKeyFromSeed(seed), Network: network.String(), PublicKey: genesis.Seal.Key.String()}
	f.Client, err = client.New(f.config)
	f.check(err)
	_, err = f.Client.Publish(ctx, examples.Source("port_closure"))
	f.check(err)
}

func TestOperatorsFoundAndRunANetwork(t *testing.T) {
	sideBySide(t)
	f, _ := found(t)
	ctx, genesis := f.ctx, f.Cluster.Genesis
	published, err := os.ReadFile(f.path("genesis.json"))
	f.check(err)
	f.insurePort("port_closure", "brill")
	f.report(closure("brill", "storm", 70))
	claim := f.ask("brill", "storm")
	if final, _ := f.expectFinal(claim, 100, 100); final.Proof == nil {
		t.Error("the result has no proof")
	}

	// A node refuses what it does not know, and a lost disk costs it nothing.
	ada := f.Cluster.Nodes[0]
	ada.Stop()
	f.check(os.WriteFile(f.path("ada", "data", "format"), []byte(home.FormatMark(home.Format+1)), 0o600))
	f.run("node --dir ada", fmt.Sprint("error: this program knows only format ", home.Format))
	for want, edit := range map[string][2]string{
		"its rules are of version 99": {fmt.Sprint(`"version": `, home.Version), `"version": 99`},
		"is this the right genesis?":  {genesis.Seal.Members[0].String(), genesis.Seal.Members[1].String()},
	} {
		f.check(os.WriteFile(f.path("ada", "genesis.json"), []byte(strings.Replace(string(published), edit[0], edit[1], 1)), 0o644))
		f.run("node --dir ada", "error: "+want)
	}
	f.check(os.WriteFile(f.path("ada", "genesis.json"), published, 0o644))
	f.check(ada.Wipe())
	f.check(ada.Start())
	f.check(ada.WaitReady(ctx))
	restored, err := f.Client.From(0).Wait(ctx, claim, client.UntilFinal)
	if f.check(err); restored.Paid != 100 {
		t.Errorf("the restored node says that %d was paid", restored.Paid)
	}
}

// falsifyDeal has a founder give the first founder a piece that is not its own.
func (f founders) falsifyDeal(name string) {
	var secrets founding.Founder
	f.check(home.ReadPrivate(f.path(name, "founder.json"), &secrets))
	signed, err := os.ReadFile(f.path("shared", "deal."+name))
	f.check(err)
	var deal map[string]any
	f.check(record.Decode(signed[ed25519.SignatureSize:], &deal))
	pieces := deal["Pieces"].([]any)
	pieces[0] = pieces[1]
	body := record.Encode(deal)
	seed, digest := record.Hash("founder", secrets.Seed, []byte("signing")), record.Hash("founding", body)
	f.check(os.WriteFile(f.path("shared", "deal."+name), append(ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), digest[:]), body...), 0o644))
}
