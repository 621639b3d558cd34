package outside

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

// A fault strikes some validators, and is healed after a while.
type fault struct {
	name    string
	victims func(validators int) int
	strike  func(*cluster.Node) error // if not, it cuts their wires
	worse   func(*cluster.Node) error // strikes instead the first that can be spared
	oneWay  bool                      // they can still hear the others
	lasts   time.Duration

	change *change       // is handed in a second after the fault strikes,
	within time.Duration // or else at most this long before
	aimed  bool          // at those who come, go or are absent
}

var faults = []fault{
	{name: "kill -9", victims: spare, strike: kill, lasts: 5 * time.Second},
	{name: "pause", victims: spare, strike: pause, lasts: 8 * time.Second},
	{name: "kill -9", victims: all, strike: kill, lasts: 2 * time.Second},
	{name: "empty disk", victims: spare, strike: wipe, lasts: time.Second},
	{name: "pause", victims: half, strike: pause, lasts: 12 * time.Second},
	{name: "old disk", victims: spare, strike: oldDisk(6 * time.Second)},
	{name: "kill -9, until the log is pruned", victims: spare, strike: kill, lasts: 2 * keepLog},
	{name: "kill -9", victims: half, strike: kill, lasts: 5 * time.Second},
	{name: "old disk, from before the pruning", victims: spare, strike: oldDisk(2 * keepLog)},
	{name: "kill -9", victims: all, strike: kill},
	{name: "kill -9, and the first third lose their disks", victims: all, strike: kill, worse: wipe, lasts: time.Second},
	{name: "kill -9, and the first third get old disks", victims: all, strike: killAfter(6 * time.Second), worse: oldDisk(6 * time.Second), lasts: time.Second},

	{name: "cut off one way", victims: spare, oneWay: true, lasts: 8 * time.Second},
	{name: "epoch: more validators, amid kill -9", victims: all, strike: kill, lasts: time.Second,
		change: &change{add: spare, window: 8 * time.Second}, within: 700 * time.Millisecond},
	{name: "epoch: new keys and a rival change, amid a cut", victims: spare, lasts: 12 * time.Second,
		change: &change{replace: few, rival: true}},
	{name: "epoch: fewer validators and a narrow door, amid empty disks", victims: spare, strike: wipe, lasts: 2 * time.Second,
		change: &change{remove: spare, window: 3 * time.Second, narrow: true}},
	{name: "epoch: a swap with one absent, amid old disks", victims: spare, strike: oldDisk(6 * time.Second),
		change: &change{add: one, remove: one, absent: true, window: 6 * time.Second}},
	{name: "epoch: the same one absent again, amid kill -9 until the log is pruned", victims: spare, strike: kill, lasts: 2 * keepLog,
		change: &change{add: one, remove: one, absent: true, returns: true}, aimed: true},
	{name: "epoch: new keys, amid a cut in two", victims: half, lasts: 12 * time.Second,
		change: &change{replace: one}, within: 700 * time.Millisecond},
	{name: "epoch: a swap, amid a pause", victims: half, strike: pause, lasts: 5 * time.Second,
		change: &change{add: one, remove: one}, within: 700 * time.Millisecond},
	{name: "epoch: new keys, amid empty disks for the old and the new", victims: spare, strike: wipe, lasts: time.Second,
		change: &change{replace: one}, within: 700 * time.Millisecond, aimed: true},
	{name: "epoch: a swap, amid kill -9, and the first third lose their disks", victims: all, strike: kill, worse: wipe, lasts: time.Second,
		change: &change{add: one, remove: one}, within: 700 * time.Millisecond},
	{name: "epoch: new keys, and then kill -9, and the first third get disks from before", victims: all,
		strike: killAfter(3 * time.Second), worse: oldDisk(3 * time.Second), lasts: time.Second, change: &change{replace: few}},
	{name: "epoch: new keys, amid kill -9 until the log is pruned", victims: spare, strike: kill, lasts: 2 * keepLog,
		change: &change{replace: one}},
	{name: "empty disk, after every epoch", victims: spare, strike: wipe, lasts: time.Second},
	{name: "kill -9, after every epoch", victims: all, strike: kill},
}

// spare is the most validators that a network can do without.
func spare(validators int) int { return (validators - 1) / 3 }
func few(validators int) int   { return (spare(validators) + 1) / 2 }
func one(int) int              { return 1 }
func half(validators int) int  { return validators / 2 }
func all(validators int) int   { return validators }

func kill(n *cluster.Node) error  { n.Kill(); return nil }
func pause(n *cluster.Node) error { n.Pause(); return nil }
func wipe(n *cluster.Node) error  { return n.Wipe() }

// oldDisk copies a validator's disk, lets it run on, and then puts the copy back.
func oldDisk(age time.Duration) func(*cluster.Node) error {
	return func(n *cluster.Node) error {
		n.Kill()
		if err := errors.Join(n.Backup(), n.Start()); err != nil {
			return err
		}
		time.Sleep(age)
		return n.Rollback()
	}
}

// killAfter strikes at about the moment that a slower strike has taken effect.
func killAfter(delay time.Duration) func(*cluster.Node) error {
	return func(n *cluster.Node) error {
		time.Sleep(delay)
		return kill(n)
	}
}

// choose draws the victims from the running nodes, which amid a change are more
// than either set. Unless all are struck, the smaller set must be able to bear it.
func (f fault) choose(running, concerned []*cluster.Node, validators int) []*cluster.Node {
	victims := shuffled(running)
	if f.aimed {
		victims = append(shuffled(concerned), slices.DeleteFunc(victims, func(n *cluster.Node) bool { return slices.Contains(concerned, n) })...)
	}
	if count := f.victims(validators); count < validators {
		victims = victims[:count]
	}
	slices.SortStableFunc(victims, func(a, b *cluster.Node) int { return a.Index - b.Index })
	return victims
}

// inflict returns once the victims have been let go.
func (o *operators) inflict(ctx context.Context, f fault, victims []*cluster.Node, validators int) error {
	if f.strike == nil {
		o.part(ctx, f, numbers(victims))
		return nil
	}
	struck := make(chan error)
	for i, n := range victims {
		strike := f.strike
		if f.worse != nil && i < spare(validators) {
			strike = f.worse
		}
		go func() {
			err := strike(n)
			rest(ctx, f.lasts)
			n.Resume()
			struck <- errors.Join(err, n.Start())
		}()
	}
	var err error
	for range victims {
		err = errors.Join(err, <-struck)
	}
	return err
}

// part cuts the wires between the victims and the others.
func (o *operators) part(ctx context.Context, f fault, victims []int) {
	o.wires.cut(func(from, to int) bool {
		speaker, hearer := slices.Contains(victims, from), slices.Contains(victims, to)
		return speaker != hearer && (speaker || !f.oneWay)
	})
	cut := Cut{From: o.clients.now(), OneWay: f.oneWay}
	for machine, n := range o.machines {
		if slices.Contains(victims, n.Index) {
			cut.Nodes = append(cut.Nodes, machine)
		}
	}
	rest(ctx, f.lasts)
	cut.Until = o.clients.now()
	o.wires.cut(nil)
	o.transcript.Cuts = append(o.transcript.Cuts, cut)
}

func shuffled(nodes []*cluster.Node) []*cluster.Node {
	nodes = slices.Clone(nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func numbers(nodes []*cluster.Node) (numbers []int) {
	for _, n := range nodes {
		numbers = append(numbers, n.Index)
	}
	return numbers
}
