package e2e

import (
	"errors"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func TestCommands(t *testing.T) {
	sideBySide(t)
	d := start(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(program)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("TALLYHALL_DIR", d.Cluster.Dir)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"capture": capture},
	})
}

// capture NAME PATTERN sets a variable to the pattern's group in the last output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("nothing in stdout matches %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

// runProgram runs the program, and returns all that it printed and its exit code.
func runProgram(t *testing.T, env []string, args ...string) (string, int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Fatal(err)
	}
	return string(out), cmd.ProcessState.ExitCode()
}

// --app is "the application to act as". A command must do so, or refuse.
func TestAppFlagIsIgnoredAndAnotherApplicationIsChanged(t *testing.T) {
	sideBySide(t)
	l := startFour(t, time.Second, nil)
	env, key := []string{"TALLYHALL_DIR=" + l.Cluster.Dir}, filepath.Join(t.TempDir(), "acme.key")
	public, _ := runProgram(t, env, "app", "keygen", key)
	if out, code := runProgram(t, env, "app", "enrol", "acme", strings.TrimSpace(public)); code != 0 {
		t.Fatal(out)
	}
	if out, _ := runProgram(t, env, "app", "show", "--app", "acme", "--key-file", key); !strings.Contains(out, "\nacme ") {
		t.Fatalf("control: %s", out)
	}

	// As on a real network: the nodes are named, and the administrator's token is in the environment.
	real := []string{"TALLYHALL_TOKEN=" + l.Info.Token, "TALLYHALL_NETWORK=" + l.Info.Network, "TALLYHALL_PUBLIC_KEY=" + l.Info.PublicKey}
	out, code := runProgram(t, real, "app", "cap", "--daily", "1", "--app", "acme", "--node", l.Info.Nodes[0].URL)
	own, err := l.Client.Spending(l.ctx)
	l.check(err)
	if own.Cap.Daily != 0 {
		t.Errorf("app cap --daily 1 --app acme exited with %d, and capped %q, not acme:\n%s", code, l.Info.App, out)
	}
}

// "It exits 0 if the validator can work, also with warnings, and 1 if not."
func TestDoctorPassesAValidatorThatCannotStart(t *testing.T) {
	sideBySide(t)
	l := startFour(t, time.Second, nil)
	n := l.Cluster.Nodes[3]
	n.Stop()
	dir := n.Home.Dir
	if out, code := runProgram(t, nil, "doctor", "--dir", dir); code != 0 {
		t.Fatalf("control: a sound validator that is stopped:\n%s", out)
	}
	expectFailure := func(t *testing.T) {
		said, code := runProgram(t, nil, "node", "--dir", dir)
		if code != 1 {
			t.Fatalf("the node exited with %d: %s", code, said)
		}
		lines := strings.Split(strings.TrimSpace(said), "\n")
		if out, code := runProgram(t, nil, "doctor", "--dir", dir); code == 0 {
			t.Errorf("the node fails with %q, but doctor exits with 0:\n%s", lines[len(lines)-1], out)
		}
	}
	t.Run("its keys are lost", func(t *testing.T) {
		keys := filepath.Join(dir, home.KeysFile)
		l.check(os.Rename(keys, keys+".away"))
		defer os.Rename(keys+".away", keys)
		expectFailure(t)
	})
	t.Run("its certificate is missing", func(t *testing.T) {
		n.Home.Settings.TLSCert, n.Home.Settings.TLSKey = filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
		l.check(n.Home.SaveSettings())
		expectFailure(t)
	})
}

// An init that is refused must leave the directory as it was.
func TestARefusedInitLeavesAVaultBehind(t *testing.T) {
	sideBySide(t)
	dir, words := filepath.Join(t.TempDir(), "ada"), filepath.Join(t.TempDir(), "passphrase")
	if err := os.WriteFile(words, []byte("a long passphrase for a test\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{"init", "ada", "--dir", dir, "--addr", "127.0.0.1:7300", "--family", "stub"}
	if out, code := runProgram(t, nil, args...); code != 0 {
		t.Fatal(out)
	}
	if err := home.WriteSecret(dir, "control", 1); err != nil {
		t.Fatalf("control: %v", err)
	}
	out, code := runProgram(t, []string{home.PassphraseVariable + "=" + words}, append(args, "--encrypt")...)
	if code == 0 {
		t.Fatal("a second init was taken")
	}
	// This is how a node, which was given no passphrase, rewrites its keys when an epoch begins.
	if err := home.WriteSecret(dir, "after", 1); err != nil {
		t.Errorf("init said %q, and yet the validator can no longer write a secret: %v", strings.TrimSpace(out), err)
	}
}

// Totals are sums of 64-bit amounts, and must be right or be refused.
func TestTotalsGoNegative(t *testing.T) {
	l := startFour(t, time.Second, nil)
	// The payout is in whole coins, and the award in their smallest unit, of which a coin has 10^18.
	_, err := l.Client.Publish(l.ctx, []byte(`
name: in_smallest_units
params: {sites: {type: list, of: url, min: 3}, coins: {type: int, min: 1, max: 9}}
sources: params.sites.map(site, site + "/inspection/north-bakery/2027-q1")
prompt: What was the overall score of the inspection?
answer: {score: {type: number, min: 0, max: 100, unit: points, about: The overall score.}}
equivalence: {score: {within: 1.5}}
award: "answer.score >= 70.0 ? params.coins * 1000000000 * 1000000000 : 0"
pays: once
`))
	l.check(err)
	paid := new(big.Int)
	for _, id := range []string{"first", "second"} {
		l.check(l.Client.Create(l.ctx, "in_smallest_units", client.Policy{ID: id,
			Params: []byte(`{"coins": 5, "sites": ["http://food-register.example", "http://town-crier.example", "http://open-data.example"]}`)}))
		q, err := l.Client.Ask(l.ctx, id, id, nil)
		l.check(err)
		q, err = l.Client.Wait(l.ctx, q.ID, client.UntilFinal)
		l.check(err)
		paid.Add(paid, big.NewInt(q.Paid))
	}
	time.Sleep(time.Second) // until every node has both
	out, code := runProgram(t, []string{"TALLYHALL_DIR=" + l.Cluster.Dir}, "questions", "--totals")
	if code == 0 && !strings.Contains(out, "paid       "+paid.String()) {
		t.Errorf("%s was paid, but the totals are:\n%s", paid, out)
	}
}

// The sweep may yet be taken, and under another key it would then be made twice.
func TestASweepThatGetsNoReplyGivesItsKey(t *testing.T) {
	_, token := client.NewHolder()
	out, code := runProgram(t, []string{"TALLYHALL_TOKEN=" + token}, "contract", "sweep", "kessa", "--node", "http://127.0.0.1:1", "--timeout", "100ms")
	if code == 0 || !strings.Contains(out, "again with --key ") {
		t.Errorf("it exited with %d: %s", code, out)
	}
}
