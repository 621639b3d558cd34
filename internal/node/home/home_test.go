package home_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func found(t *testing.T, local ...int) *cluster.Cluster {
	t.Helper()
	c, err := cluster.Found(t.TempDir(), cluster.Plan{
		Hall: hall.DefaultConfig(make([]hall.Member, 4)), Places: make([]cluster.Place, 4), Seed: "one", Local: local,
	})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestMachinesWithOneSeedFoundOneNetwork(t *testing.T) {
	here, there := found(t, 0), found(t, 2, 3)
	if here.Network != there.Network || len(there.Nodes) != 2 || there.Nodes[0].Home.Settings.Self != 2 {
		t.Errorf("got networks %s and %s", here.Network, there.Network)
	}
}

func TestTheTokenIsNotStored(t *testing.T) {
	c := found(t, 0)
	keys, err := os.ReadFile(filepath.Join(c.Nodes[0].Home.Dir, "keys.json"))
	if err != nil || bytes.Contains(keys, []byte(c.App.Token)) {
		t.Errorf("got %s, %v", keys, err)
	}
}

func TestLoadSaysWhatIsWrong(t *testing.T) {
	for want, spoil := range map[string]func(h *home.Home) error{
		"chmod 600": func(h *home.Home) error { return os.Chmod(filepath.Join(h.Dir, "keys.json"), 0o644) },
		"not that of validator 1": func(h *home.Home) error {
			h.Settings.Self = 1
			return h.SaveSettings()
		},
		`unknown field "slot"`: func(h *home.Home) error {
			return home.WritePrivate(filepath.Join(h.Dir, "settings.json"), map[string]int{"slot": 1})
		},
		"not a validator's directory": func(h *home.Home) error { return os.RemoveAll(h.Dir) },
	} {
		h := found(t, 0).Nodes[0].Home
		if err := spoil(h); err != nil {
			t.Fatal(err)
		}
		if _, err := home.Load(h.Dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
