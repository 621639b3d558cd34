package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestADevNetworkIsFoundByItsDirectory(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TALLYHALL_DIR", dir)
	if _, err := client.DevConfig(""); err == nil || !strings.Contains(err.Error(), "no dev network is running in "+dir) {
		t.Errorf("with none running: %v", err)
	}
	file := `{"token":"demo","network":"n","public_key":"k","nodes":[{"url":"http://a"},{"url":"http://b"}]}`
	if err := os.WriteFile(filepath.Join(dir, "dev.json"), []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	for token, want := range map[string]string{"": "demo", "mine": "mine"} {
		t.Setenv("TALLYHALL_TOKEN", token)
		cfg, err := client.DevConfig("")
		if got := fmt.Sprintln(cfg.Token, cfg.Network, cfg.PublicKey, cfg.Nodes, cfg.Validators); got != want+" n k [http://a http://b] map[http://a:0 http://b:1]\n" {
			t.Errorf("it gives %s: %v", got, err)
		}
	}
}
