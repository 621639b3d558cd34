package statements

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	repairEvery = time.Second
	repairGap   = 25 * time.Millisecond // on average, between one node's passes, however many keepers it repairs
	repairRest  = 10                    // times as long as a pass took, so that a keeper who feigns losses wastes little
	maxOffered  = 400                   // labels in one message
	countLimit  = time.Second           // for a keeper to show that it is still repaired, while somebody waits for the count
)

// A label names a text, and tells nothing that is not on the log.
type label struct {
	_        struct{} `cbor:",toarray"`
	Question record.QuestionID
	Request  record.Digest
}

// A repair sees to it that one other validator has every text in this safe that it is named to keep.
//
// Whoever holds a text repairs, be it a keeper, a stand-in or a past keeper. So
// one honest copy is enough, and a validator that lost everything need not know
// what it had, nor whom to ask.
type repair struct {
	*Keeper
	to    record.Validator
	whole atomic.Pointer[basis] // that of the last pass, if it left the keeper lacking nothing

	basis basis
	upTo  int64 // while the basis holds, it has all that it should of the file before this offset
}

// A basis is all that could, by changing, leave a keeper without a text that it has been offered.
type basis struct {
	ours, theirs uint64 // the safes' generations
	owners       owners
	since        time.Time
}

// owners has the keepers of some applications, by name.
type owners map[string]record.Keepers

// holds reports whether nothing has changed since.
func (was basis) holds(now basis) bool {
	return was.ours == now.ours && was.theirs == now.theirs && maps.EqualFunc(was.owners, now.owners, record.Keepers.Equal)
}

// Unrepaired returns how many validators may lack texts that this one has and they should keep.
// Operators wipe disks on the strength of a 0, so it asks each whether it has lost any since its repair.
func (k *Keeper) Unrepaired(ctx context.Context) int {
	if !k.reviewed.Load() && k.safe.exists() {
		return 1 // or more: it has yet to see whose texts it has
	}
	ctx, cancel := context.WithTimeout(ctx, countLimit)
	defer cancel()
	var n atomic.Int64
	var asking sync.WaitGroup
	for v, owners := range k.ownersByKeeper() {
		asking.Go(func() {
			if r, begun := k.repairs.Load(v); !begun || !r.(*repair).stillWhole(ctx, owners) {
				n.Add(1)
			}
		})
	}
	asking.Wait()
	return int(n.Load())
}

func (r *repair) stillWhole(ctx context.Context, owners owners) bool {
	was := r.whole.Load()
	if was == nil {
		return false
	}
	now, err := r.greet(ctx, owners)
	return err == nil && was.holds(now)
}

// greet returns the basis as it is now.
func (r *repair) greet(ctx context.Context, owners owners) (basis, error) {
	greeting, err := r.send(ctx, message{})
	return basis{r.safe.generation.Load(), greeting.Generation, owners, time.Now()}, err
}

// repairOthers starts a repair for each keeper of this safe's texts. They run
// side by side, so that one that is slow holds up no other.
func (k *Keeper) repairOthers(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for rest(ctx, repairEvery) {
		if err := k.inherit(ctx); err != nil && ctx.Err() == nil {
			k.logger.Debug("inherited statements will be read again", "error", err)
		}
		for v := range k.ownersByKeeper() {
			r := &repair{Keeper: k, to: v}
			if _, begun := k.repairs.LoadOrStore(v, r); !begun {
				running.Go(func() { r.run(ctx) })
			}
		}
	}
}

// ownersByKeeper lists, for each other validator, the owners that have texts here and have it as a keeper.
func (k *Keeper) ownersByKeeper() map[record.Validator]owners {
	byKeeper := map[record.Validator]owners{}
	for owner := range k.owners.Range {
		keepers := k.rules.Keepers(owner.(string))
		for _, v := range keepers.All {
			if byKeeper[v] == nil {
				byKeeper[v] = owners{}
			}
			byKeeper[v][owner.(string)] = keepers
		}
	}
	delete(byKeeper, k.self)
	return byKeeper
}

func (r *repair) run(ctx context.Context) {
	defer r.repairs.Delete(r.to)
	for {
		keepers := r.ownersByKeeper()
		owners := keepers[r.to]
		if len(owners) == 0 {
			return
		}
		worked, err := r.pass(ctx, owners)
		if err == nil {
			r.whole.Store(new(r.basis))
		} else {
			r.whole.Store(nil)
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Debug("a keeper's statements will be compared again", "validator", r.to, "error", err)
		}
		if !rest(ctx, max(repairEvery, time.Duration(len(keepers))*repairGap, repairRest*worked)) {
			return
		}
	}
}

// pass offers what is new since the last one, or everything if the basis has
// changed. It returns how long it spent on this validator's own disk.
func (r *repair) pass(ctx context.Context, owners owners) (worked time.Duration, err error) {
	now, err := r.greet(ctx, owners)
	if err != nil {
		return 0, err
	}
	if !r.basis.holds(now) || time.Since(r.basis.since) > reviewEvery {
		r.basis, r.upTo = now, 0
		r.whole.Store(nil)
	}
	next, err := r.safe.indexed()
	if err != nil || next == r.upTo {
		return 0, err
	}

	var copied int
	var failed error
	for at, end := r.upTo, next; at < end; {
		began := time.Now()
		var page []held
		if page, at, err = r.safe.page(at, end, maxOffered); err != nil {
			return worked, err
		}
		page = slices.DeleteFunc(page, func(h held) bool {
			owner, err := r.rules.Owner(h.Contract)
			return err == nil && !slices.Contains(owners[owner].Of(h.Question), r.to)
		})
		worked += time.Since(began)

		lacking, err := r.offer(ctx, page)
		if err != nil {
			return worked, err
		}
		var copies []Entry
		for _, h := range lacking {
			switch due, err := r.due(h.Entry); {
			case due:
				copies = append(copies, *h.Entry)
			case err != nil || time.Since(time.UnixMilli(h.Unix)) < orphanAge: // Its request may be on its way to the log.
				offset, _ := h.span()
				next, failed = min(next, offset), cmp.Or(failed, err)
			}
		}
		if err := r.copy(ctx, copies); err != nil {
			return worked, err
		}
		copied += len(copies)
	}
	if copied > 0 {
		r.logger.Info("copied statements to a keeper that lacked them", "validator", r.to, "statements", copied)
	}
	r.upTo = next
	return worked, failed
}

// offer returns those of a page that the keeper lacks. If there are any, this
// node has then seen every erasure and change of keepers that came before.
func (r *repair) offer(ctx context.Context, page []held) (lacking []held, err error) {
	if len(page) == 0 {
		return nil, nil
	}
	labels := make([]label, len(page))
	for i, h := range page {
		labels[i] = h.label()
	}
	answer, err := r.send(ctx, message{Offered: labels})
	if err != nil {
		return nil, err
	}
	lacking = slices.DeleteFunc(page, func(h held) bool { return !slices.Contains(answer.Lacking, h.label()) })
	if len(lacking) == 0 {
		return nil, nil
	}
	return lacking, r.rules.Sync(ctx)
}

// due reports whether the keeper should have an entry.
func (r *repair) due(e *Entry) (bool, error) {
	if owner, err := r.rules.Owner(e.Contract); err != nil || !slices.Contains(r.rules.Keepers(owner).Of(e.Question), r.to) {
		return false, err
	}
	return r.stands(e)
}

// stands reports whether the log has an entry's hash, and has not erased it.
func (k *Keeper) stands(e *Entry) (bool, error) {
	filed, err := k.rules.Filed(e)
	return filed && !k.erased(e), err
}

func (r *repair) copy(ctx context.Context, entries []Entry) error {
	for m := range copiesOf(entries) {
		if _, err := r.send(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// copiesOf packs entries into as few messages as will hold them.
func copiesOf(entries []Entry) iter.Seq[message] {
	return func(yield func(message) bool) {
		for len(entries) > 0 {
			n := 0
			for room := maxMessage - maxEntry; room > 0 && n < len(entries); n++ {
				room -= len(record.Encode(&entries[n]))
			}
			if !yield(message{Copies: entries[:n]}) {
				return
			}
			entries = entries[n:]
		}
	}
}

func (r *repair) send(ctx context.Context, m message) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*answerLimit)
	defer cancel()
	return r.links.ask(ctx, r.to, m)
}

// lacks answers an offer.
func (k *Keeper) lacks(offered []label) (lacking []label, err error) {
	for _, l := range offered {
		has, err := k.safe.has(l)
		if err != nil {
			return nil, err
		} else if !has {
			lacking = append(lacking, l)
		}
	}
	return lacking, nil
}

// adopt keeps those of another validator's entries that this one's own log bears out.
// It keeps what it can even if it fails, and checks none twice, so each try leaves less for the next.
func (k *Keeper) adopt(ctx context.Context, entries []Entry) error {
	var sound []*Entry
	var synced bool
	var failed error
	for _, e := range entries {
		if has, _ := k.safe.has(e.label()); has { // An error comes again as the entry is stored.
			continue
		}
		e.Unix, e.Until = time.Now().UnixMilli(), 0 // It stands only if its request has come.
		stands, err := k.stands(&e)
		if !stands && !synced { // This node may be a few blocks behind the other.
			synced, failed = true, k.rules.Sync(ctx)
			stands, err = k.stands(&e)
		}
		if stands {
			sound = append(sound, &e)
		}
		failed = cmp.Or(failed, err)
	}
	return errors.Join(failed, k.store(sound...))
}

// rest waits, and reports whether ctx has lasted.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
