package dev

import (
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/model"
)

func TestRealModelsAndTheLiveWebOutlastARestart(t *testing.T) {
	dir := t.TempDir()
	panel := []model.Config{{BaseURL: "http://127.0.0.1:1/v1", Name: "a"}, {BaseURL: "http://127.0.0.1:1/v1", Name: "b"}}
	open, world := found, ""
	for _, step := range []struct {
		options Options
		want    string
	}{
		{Options{}, "simulated [] false"},
		{Options{Models: panel, Web: LiveWeb, AllowPrivate: true}, "live [a b] true"},
		{Options{}, "live [a b] true"},
		{Options{Web: LiveWeb}, "live [a b] false"},
		{Options{Web: SimulatedWeb}, "simulated [a b] false"},
	} {
		step.options.Dir, step.options.Validators = dir, 4
		c, listener, err := open(step.options)
		if err != nil {
			t.Fatal(err)
		}
		address := listener.Addr().String()
		err = step.options.equip(c, address)
		listener.Close()
		d := &Dev{Cluster: c, Info: Info{World: "http://" + address}}
		d.noteEquipment()
		got := fmt.Sprint(d.Info.Web, " ", d.Info.Models, " ", c.Nodes[3].Home.Settings.Web.AllowPrivate)
		if got != step.want || err != nil || world != "" && address != world {
			t.Fatalf("%+v gives %s with the world at %s, want %s at %s: %v", step.options, got, address, step.want, world, err)
		}
		open, world = resume, address
	}
}
