package dev

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/web"
)

// Where a cluster's validators get their pages.
const (
	SimulatedWeb = "simulated"
	LiveWeb      = "live"
)

// CheckWeb refuses options for the web that contradict each other.
func (o Options) CheckWeb() error {
	switch {
	case !slices.Contains([]string{"", SimulatedWeb, LiveWeb}, o.Web):
		return fmt.Errorf("--web is %s or %s, and not %q", SimulatedWeb, LiveWeb, o.Web)
	case o.AllowPrivate && o.Web != LiveWeb:
		return errors.New("--allow-private goes with --web live")
	case o.Pages != "" && o.Web == LiveWeb:
		return errors.New("--pages are served by the simulated web, so they cannot go with --web live")
	}
	return nil
}

// equip gives stopped validators the models and the web that the options name. What the options
// leave out stays as it was, so that a restart never swaps a real model for a stub unasked.
func (o Options) equip(c *cluster.Cluster, world string) error {
	if o.Models == nil && o.Web == "" {
		return nil
	}
	if err := home.WritePrivate(worldFile(c), world); err != nil {
		return err
	}
	for v, n := range c.Nodes {
		s := &n.Home.Settings
		if o.Models != nil {
			s.Model = o.Models[v%len(o.Models)]
		}
		switch {
		case o.Web == SimulatedWeb:
			s.Web = server.WebConfig("http://"+world, v)
		case o.AllowPrivate: // A proxy could not reach this machine's own addresses.
			s.Web = web.Config{AllowPrivate: true}
		case o.Web == LiveWeb:
			s.Web = web.Config{Proxy: cmp.Or(os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))}
		}
		if err := n.Home.SaveSettings(); err != nil {
			return err
		}
	}
	return nil
}

// worldFile has the address of the world, once the validators' settings may no longer name it.
func worldFile(c *cluster.Cluster) string { return filepath.Join(c.Dir, "world.json") }

func worldAddress(c *cluster.Cluster) (address string, _ error) {
	err := home.ReadPrivate(worldFile(c), &address)
	if errors.Is(err, os.ErrNotExist) {
		address, _, _ = strings.Cut(strings.TrimPrefix(c.Nodes[0].Home.Settings.Model.BaseURL, "http://"), "/")
		return address, nil
	}
	return address, err
}

// noteEquipment says in the cluster's [Info] what its validators read with.
func (d *Dev) noteEquipment() {
	d.Info.Web = LiveWeb
	if server.IsWorld(d.Cluster.Nodes[0].Home.Settings.Web) {
		d.Info.Web = SimulatedWeb
	}
	for _, n := range d.Cluster.Nodes {
		m := n.Home.Settings.Model
		if !strings.HasPrefix(m.BaseURL, d.Info.World+"/") && !slices.Contains(d.Info.Models, m.Name) {
			d.Info.Models = append(d.Info.Models, m.Name)
		}
	}
}
