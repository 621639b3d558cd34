package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// DevConfig returns the configuration for the network that `tallyhall dev` is running in a directory. If dir is "", that is
// $TALLYHALL_DIR or else .tallyhall. The client acts as the network's demo application, unless $TALLYHALL_TOKEN holds another's token.
func DevConfig(dir string) (Config, error) {
	dir = cmp.Or(dir, os.Getenv("TALLYHALL_DIR"), ".tallyhall")
	file, err := os.ReadFile(filepath.Join(dir, "dev.json"))
	if errors.Is(err, os.ErrNotExist) {
		return Config{}, fmt.Errorf("client: no dev network is running in %s; start one with `tallyhall dev`", dir)
	} else if err != nil {
		return Config{}, err
	}
	var dev struct {
		Token, Network string
		PublicKey      string `json:"public_key"`
		Nodes          []struct{ URL string }
	}
	if err := json.Unmarshal(file, &dev); err != nil {
		return Config{}, fmt.Errorf("client: the dev.json in %s: %w", dir, err)
	}
	cfg := Config{Token: cmp.Or(os.Getenv("TALLYHALL_TOKEN"), dev.Token), Network: dev.Network, PublicKey: dev.PublicKey, Validators: map[string]int{}}
	for v, node := range dev.Nodes {
		cfg.Nodes, cfg.Validators[node.URL] = append(cfg.Nodes, node.URL), v
	}
	return cfg, nil
}
