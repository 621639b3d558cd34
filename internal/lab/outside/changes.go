package outside

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

// A change is what operators make of the next epoch. Those whom it concerns are drawn at random.
type change struct {
	add, remove, replace func(validators int) int

	window  time.Duration // a new appeal window
	narrow  bool          // so few questions may be open that new ones get 429, until the next change
	absent  bool          // one who stays takes no step
	returns bool          // and once the epoch has begun, takes the last of each change that it missed
	rival   bool          // another change to the same epoch is signed too, and handed in after it
}

func (o *operators) draft(c *change) (cluster.Change, error) {
	if c.absent && o.absentee == nil {
		o.absentee = shuffled(o.cluster.Nodes)[0]
	}
	size := len(o.cluster.Nodes)
	unchosen := numbers(slices.DeleteFunc(shuffled(o.cluster.Nodes), func(n *cluster.Node) bool { return n == o.absentee }))
	count := func(of func(int) int) int {
		if of == nil {
			return 0
		}
		return of(size)
	}
	choose := func(n int) (chosen []int) {
		chosen, unchosen = unchosen[:n], unchosen[n:]
		return chosen
	}
	places, err := cluster.Loopback(count(c.add)+count(c.replace), 0)
	if err != nil {
		return cluster.Change{}, err
	}
	members := o.members()
	draft := cluster.Change{Remove: choose(count(c.remove)), Replace: map[int]cluster.Newcomer{}, Settings: o.settings}
	for i, v := range choose(count(c.replace)) {
		draft.Replace[v] = cluster.Newcomer{Member: members[v], Place: places[i]}
	}
	for _, place := range places[len(draft.Replace):] {
		draft.Add = append(draft.Add, cluster.Newcomer{Member: members[o.numbers], Place: place})
		o.wires.plug(o.numbers, place.Peer)
		o.numbers++
	}
	if o.absentee != nil {
		draft.Absent = []int{o.absentee.Index}
	}
	draft.Set = map[string]string{"max_open": fmt.Sprint(o.plan().Hall.MaxOpen)}
	if c.narrow {
		draft.Set["max_open"] = fmt.Sprint(4 * o.rate)
	}
	if c.window > 0 {
		draft.Set["appeal_window"] = c.window.String()
	}
	return draft, nil
}

// changeAmid holds a change's ceremony, and hands it in while the fault strikes.
func (o *operators) changeAmid(ctx context.Context, f fault) error {
	draft, err := o.draft(f.change)
	if err != nil {
		return err
	}
	var rival *founding.Folder
	if f.change.rival {
		if rival, _, err = o.cluster.Change(ctx, cluster.Change{Set: map[string]string{"appeal_window": "1s"}}); err != nil {
			return err
		}
	}
	folder, newcomers, err := o.cluster.Change(ctx, draft)
	if err != nil {
		return err
	}
	for _, n := range newcomers {
		if err := n.Start(); err != nil {
			return err
		}
		o.machines = append(o.machines, n)
		o.clients.learn(n.URL)
	}
	before := o.cluster.Nodes
	left := o.cluster.Admit(folder, newcomers)
	concerned, fewer := slices.Concat(newcomers, left), min(len(before), len(o.cluster.Nodes))
	if o.absentee != nil {
		concerned, o.missed = append(slices.Clone(left), o.absentee), append(o.missed, folder)
	}
	victims := f.choose(slices.Concat(before, newcomers), concerned, fewer)
	o.say("%s %v; in %v, out %v", f.name, numbers(victims), numbers(newcomers), numbers(left))
	o.epoch++

	// Short of signatures, it must change nothing.
	o.clients.handIn(ctx, o.epoch, halfSigned(folder.Document()))
	var striking sync.WaitGroup
	var struck error
	striking.Go(func() {
		rest(ctx, rand.N(f.within+1))
		struck = o.inflict(ctx, f, victims, fewer)
	})
	if f.within == 0 {
		rest(ctx, time.Second)
	}
	err = o.begin(ctx, folder, rival)
	for _, n := range newcomers {
		o.wires.plug(n.Index, n.Home.First.Validators[n.Index].Addr)
	}
	striking.Wait()
	if err := errors.Join(err, struck, o.recover(ctx)); err != nil {
		return err
	}
	for _, n := range left {
		o.seeOff(ctx, n)
	}
	if f.change.returns {
		err = o.stepLate()
	}
	return errors.Join(err, o.awaitEpoch(ctx))
}

// stepLate gives the absentee its shares, oldest first, while its node runs.
func (o *operators) stepLate() error {
	for _, folder := range o.missed {
		if _, err := founding.Step(o.absentee.Home.Dir, folder); err != nil {
			return err
		}
	}
	o.absentee, o.missed = nil, nil
	return nil
}

// begin hands a change to three nodes at once, and then its rival to one.
func (o *operators) begin(ctx context.Context, folder, rival *founding.Folder) error {
	limited, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	replies := make(chan *Exchange, 3)
	for range cap(replies) {
		go func() { replies <- o.clients.handIn(limited, o.epoch, folder.Document()) }()
	}
	if reply := <-replies; !reply.ok() {
		return fmt.Errorf("the epoch did not begin: %v", reply)
	}
	if rival != nil {
		o.clients.handIn(limited, o.epoch, rival.Document())
	}
	return nil
}

// awaitEpoch returns once every node is in the newest epoch, so that any may propose the next.
func (o *operators) awaitEpoch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for _, n := range o.cluster.Nodes {
		if reply := o.clients.demand(ctx, slices.Index(o.machines, n), epochOf(o.epoch)); reply.Status != http.StatusOK {
			return fmt.Errorf("validator %d is not in the epoch: %v", n.Index, reply)
		}
	}
	return nil
}

func halfSigned(document []byte) []byte {
	var d struct {
		Epoch      json.RawMessage   `json:"epoch"`
		Signatures []json.RawMessage `json:"signatures"`
	}
	json.Unmarshal(document, &d) // operators have just made it
	d.Signatures = d.Signatures[:len(d.Signatures)/2]
	document, _ = json.Marshal(d)
	return document
}
