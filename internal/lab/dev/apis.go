package dev

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// apisFile has the addresses of the APIs, while an upgrade has moved them.
func (o *operators) apisFile() string { return filepath.Join(o.Cluster.Dir, "upgrade-apis.json") }

// closeAPIs moves them to ports that no application knows, since whatever one sends could spoil the stop.
func (o *operators) closeAPIs() error {
	if err := o.reopenAPIs(); err != nil {
		return err
	}
	places, err := cluster.Loopback(len(o.Nodes), 0)
	if err != nil {
		return err
	}
	var known, spare []string
	for i, n := range o.Nodes {
		known, spare = append(known, n.Home.Settings.API), append(spare, places[i].API)
	}
	if err := home.WritePrivate(o.apisFile(), known); err != nil {
		return err
	}
	return o.serveAt(spare)
}

func (o *operators) reopenAPIs() error {
	var known []string
	if err := home.ReadPrivate(o.apisFile(), &known); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := o.serveAt(known); err != nil {
		return err
	}
	return os.Remove(o.apisFile())
}

func (o *operators) serveAt(addresses []string) (err error) {
	for i, n := range o.Nodes[:min(len(o.Nodes), len(addresses))] {
		err = errors.Join(err, n.MoveAPI(addresses[i]))
	}
	return err
}
