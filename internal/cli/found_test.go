package cli

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

func TestANewNetworkLeavesAPersonTimeToAppeal(t *testing.T) {
	charter, err := new(charterFlags).charter(charterCommand(), nil)
	if err != nil || charter.Hall.AppealWindow != 2*time.Hour {
		t.Errorf("its window is %v: %v", charter.Hall.AppealWindow, err)
	}
}

func TestInitWritesTheModelsSettingsAndAFoundingWarnsOfItsFamilies(t *testing.T) {
	dir := t.TempDir()
	run := func(cmd *cobra.Command, args ...string) (string, error) {
		var out strings.Builder
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SetArgs(args)
		err := cmd.Execute()
		return out.String(), err
	}
	initialise := func(n int, flags ...string) (string, error) {
		name := fmt.Sprint("v", n)
		card, err := run(initCommand(), append(flags, name, "--dir", filepath.Join(dir, name), "--addr", name+".example:7300", "--family", fmt.Sprint("f", n%3))...)
		return strings.TrimSpace(card), err
	}
	for _, bad := range []string{"--model-protocol=other", "--model-max-tokens=-1", "--model-timeout=-1s", "--model-parameters=[]", `--model-parameters={"stream":true}`, "--model-url=nowhere"} {
		if _, err := initialise(0, bad); err == nil {
			t.Fatalf("%s was taken", bad)
		}
	}
	args := []string{filepath.Join(dir, "founding"), "--name", "seven", "--admin", "admin=" + hex.EncodeToString(ed25519.NewKeyFromSeed(make([]byte, 32)).Public().(ed25519.PublicKey))}
	for n := range 7 {
		card, err := initialise(n, "--model-timeout=5m", "--model-max-tokens=300", "--model-context-tokens=16384", `--model-parameters={"temperature":0}`)
		if err != nil {
			t.Fatal(err)
		}
		args = append(args, card)
	}
	var settings home.Settings
	written, _ := os.ReadFile(filepath.Join(dir, "v0", home.SettingsFile))
	if err := json.Unmarshal(written, &settings); err != nil || settings.Model.Timeout.Or(0) != 5*time.Minute || settings.Model.MaxTokens != 300 || settings.Model.ContextTokens != 16384 || settings.Model.Parameters["temperature"] != 0.0 {
		t.Errorf("it wrote %s", written)
	}
	if out, err := run(charterCommand(), args...); err != nil || !strings.Contains(out, "f0 (3 of 7 validators)") {
		t.Errorf("the founding says %q, %v", out, err)
	}
}
