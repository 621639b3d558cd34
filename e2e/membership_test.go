package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

// This follows docs/OPERATING.md through a network's first two changes and a
// rolling restart. Claims and appeals never stop, and all of them are checked.
func TestOperatorsChangeANetworkUnderLoad(t *testing.T) {
	sideBySide(t)
	f, step := found(t)
	f.run(step+"liar", "validator 6")
	ada, ben, cho, late, liar := f.Cluster.Node(0), f.Cluster.Node(1), f.Cluster.Node(2), f.Cluster.Node(5), f.adopt("liar", 6)
	f.check(liar.Start())
	load := f.startLoad()
	defer load.stop()
	early := load.awaitClaim(func(*client.Record) bool { return true })
	f.run(f.as("admin", "export "+early+" early.json"), "")

	cards := f.initialise("nia", "nia", 7) + " --add " + f.initialise("oli", "oli", 8)
	f.refuseBadChanges()
	f.abandonAChange(ada)

	// Two come and one goes, while a seventh is down. The log then needs a newcomer's vote.
	f.change("first", "--add "+cards+" --remove liar", "ada", "ben", "cho", "dia", "eli", "late", "nia", "oli")
	nia, oli := f.adopt("nia", 7), f.adopt("oli", 8)
	f.check(f.Cluster.Start())
	late.Kill()
	f.run("change submit first --node "+ada.URL, "Epoch 1 has begun")
	f.run("change submit first --node "+ben.URL, "Epoch 1 has begun")
	f.expectRemoved(liar)
	load.awaitClaim(votedBy(nia))
	load.awaitClaim(votedBy(oli))
	f.check(late.Start())
	f.check(late.WaitReady(f.ctx))
	f.check(ben.Wipe())
	f.check(ben.Start())
	f.check(ben.WaitReady(f.ctx))
	f.expectValidators("ada ben cho dia eli late nia oli")

	// The keys of cho are stolen and replaced, and the appeal window is lengthened.
	f.steal("cho", "thief")
	f.change("second", "--replace "+f.initialise("cho", "cho-again", 9)+" --set appeal_window=2s", "ada", "ben", "cho-again", "dia", "eli", "late", "nia", "oli")
	f.run("change submit second --node "+nia.URL, "Epoch 2 has begun")
	f.expectRemoved(cho)
	again := f.adopt("cho-again", 9)
	f.check(again.Start())
	f.check(again.WaitReady(f.ctx))
	load.awaitClaim(votedBy(again))
	f.run("node --dir thief", "error: its keys have been replaced")
	f.refuseBadDocuments()

	for _, n := range f.Cluster.Nodes {
		n.Stop()
		f.check(n.Start())
		f.check(n.WaitReady(f.ctx))
	}
	load.awaitClaim(votedBy(ben))
	load.audit()

	f.expectValidators("ada ben cho dia eli late nia oli")
	for _, n := range f.Cluster.Nodes {
		status, err := load.client.StatusAt(f.ctx, n.Index)
		if f.check(err); status.Epoch != 2 || status.Validators != 8 || status.AppealWindowS != 2 || status.PublicKey != f.config.PublicKey {
			t.Errorf("machine %d says %+v", n.Index, status)
		}
	}
	// The first proof holds as it was saved, and as a newcomer gives it.
	f.run("verify early.json --network "+f.config.Network+" --public-key "+f.config.PublicKey, "")
	if q, err := load.client.GetAt(f.ctx, oli.Index, early, client.Now, 0); err != nil || q.Proof == nil {
		t.Errorf("a newcomer gave %+v: %v", q, err)
	}
}

// change holds a whole ceremony in a folder, among the operators of these directories.
func (f founders) change(folder, flags string, dirs ...string) {
	f.Helper()
	step := "change step " + folder + " --charter " + f.run("change propose "+folder+" --dir ada "+flags, "") + " --dir "
	for round := range 5 {
		for _, dir := range dirs {
			f.run(step+dir, "")
		}
		if round < 4 {
			f.run("change close "+folder, "")
		}
	}
}

func (f founders) refuseBadChanges() {
	f.check(os.WriteFile(f.path("torn.card"), []byte(`{"name": "to`), 0o644))
	for flags, want := range map[string]string{
		"--remove ben,cho,dia,eli":              "4 to 4096 validators, not 3",
		"--remove ben,cho,dia":                  "too many validators at once",
		"--remove nobody":                       "no validator named",
		"--add nia/nia.card --add nia/nia.card": "have the same name",
		"--add ben/ben.card":                    "has the key that ben had",
		"--add torn.card":                       "not a validator's card",
		"--set committee=0":                     "at least one seat",
	} {
		f.run("change propose refused --dir ada "+flags, "error: "+want)
	}
}

// abandonAChange lets a resharing fail for want of dealers.
func (f founders) abandonAChange(n *cluster.Node) {
	id := f.run("change propose failed --dir ada --remove eli", "")
	for _, dir := range []string{"ada", "ben", "cho"} {
		f.run("change step failed --charter "+id+" --dir "+dir, "deal")
	}
	f.run("change close failed", "error: the round needs")
	f.run("change submit failed --node "+n.URL, "error: not signed yet")
	f.expectValidators("ada ben cho dia eli late liar")
}

// refuseBadDocuments hands in what the commands would never make.
func (f founders) refuseBadDocuments() {
	chain := epoch.Chain{f.Cluster.Node(0).Home.First}
	for number := range uint64(2) {
		e, err := f.Client.Epoch(f.ctx, number+1)
		f.check(err)
		chain, err = chain.Extend(e.Document)
		f.check(err)
	}
	signed := func(draft *epoch.Epoch, signers []*cluster.Node) []byte {
		d := draft.Document()
		for _, n := range signers {
			d.Signatures = append(d.Signatures, d.Sign(n.Home.Settings.Self, n.Home.Keys.Signing))
		}
		return d.Encode()
	}
	all, upgrade, foreign := f.Cluster.Nodes, chain.Last().Draft(), chain.Last().Draft()
	upgrade.Version, foreign.Previous = epoch.Version+1, strings.Repeat("0", 64)
	for want, document := range map[string][]byte{
		"not an epoch's document":       bytes.Repeat([]byte("["), 1000),
		"5 of the 8 old validators":     signed(chain.Last().Draft(), all[:5]),
		"does not follow epoch 2":       signed(foreign, all),
		"does not know its rules":       signed(upgrade, all),
		"another change became epoch 2": signed(chain[1].Draft(), all),
	} {
		if _, err := f.Client.HandIn(f.ctx, document); err == nil || !strings.Contains(err.Error(), want) {
			f.Errorf("got %v; want a refusal with %q", err, want)
		}
	}
}

// steal copies all of a validator's directory but its data.
func (f founders) steal(from, to string) {
	f.check(os.MkdirAll(f.path(to, "shares"), 0o700))
	files, _ := fs.Glob(os.DirFS(f.path(from)), "*.json")
	shares, _ := fs.Glob(os.DirFS(f.path(from)), "shares/*")
	for _, name := range append(files, shares...) {
		file, err := os.ReadFile(f.path(from, name))
		f.check(errors.Join(err, os.WriteFile(f.path(to, name), file, 0o600)))
	}
}

// expectRemoved waits for a node to stop by itself, and takes it out of the cluster.
func (f founders) expectRemoved(n *cluster.Node) {
	f.Helper()
	select {
	case <-n.Exited():
	case <-f.ctx.Done():
	}
	if words := n.LastWords(); !strings.Contains(words, "has been removed from the network") {
		f.Fatalf("the last words of machine %d were:\n%s", n.Index, words)
	}
	f.Cluster.Nodes = slices.DeleteFunc(f.Cluster.Nodes, func(other *cluster.Node) bool { return other == n })
}

func (f founders) expectValidators(want string) {
	f.Helper()
	validators, err := f.Client.From(0).Validators(f.ctx)
	f.check(err)
	var names []string
	for _, v := range validators {
		names = append(names, v.Name)
		if v.FalseShares > 0 {
			f.Errorf("%s is convicted of a false share", v.Name)
		}
	}
	if got := strings.Join(names, " "); got != want {
		f.Errorf("the validators are %s; want %s", got, want)
	}
}

// votedBy holds for a claim in which the validator revealed a vote.
func votedBy(n *cluster.Node) func(*client.Record) bool {
	return func(r *client.Record) bool {
		return slices.ContainsFunc(r.Rounds[len(r.Rounds)-1].Seats, func(s client.Seat) bool {
			return s.Validator == int(n.Home.Settings.Self) && s.Revealed > 0
		})
	}
}
