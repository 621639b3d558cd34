// Package statements holds what parties write in their own words: a claimant's
// statement, and the reason for an appeal.
//
// The log is copied to every validator and can never be changed, so it has only
// a text's salted hash. The text itself is on the disks of a few validators,
// until a record on the log erases it. No result depends on it.
//
// A keeper takes no other validator's word. It keeps a text only with its
// author's signed request or its hash on the log. It shows one only to whoever holds a party's
// signed call, and copies one only to a validator that the log names as its keeper.
//
//	the node that a party talks to  spread.go links.go
//	a keeper                        keeper.go safe.go repeats.go
//	making up for a lost disk       repair.go inherit.go
//	when a keeper leaves            bequeath.go
package statements

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	reviewEvery = time.Hour
	doubtEvery  = 2 * time.Second // to look again at texts that may prove to be erased
	// A text arrives beside its request, which the log may then refuse. Between
	// these ages it is dropped if so; older ones have been through that.
	orphanAge, provenAge = 10 * time.Minute, 48 * time.Hour
)

// An Entry is one text on a keeper's disk.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Question record.QuestionID
	Request  record.Digest
	Contract string
	Author   string
	Unix     int64 // when this keeper took it, in milliseconds
	Text     record.Text

	// These say whether a request that is not on the log could still come.
	Kind   record.Kind  `since:"4"`
	Signer record.KeyID `since:"4"`
	Until  int64        `since:"4"` // when its signature expires
}

// IsUnnoted reports whether an entry is of data format 1, whose books took no note of an appeal's reason.
func (e *Entry) IsUnnoted() bool { return e.Kind == 0 }

func (e *Entry) label() label { return label{Question: e.Question, Request: e.Request} }

// Rules are what a keeper must learn from the log. An error means "cannot be
// sure" as well as "no", and a keeper then neither takes, shows nor drops.
type Rules interface {
	// MayKeep returns the question that a request is about, if a party to it signed the request.
	MayKeep(context.Context, *record.Request) (id record.QuestionID, contract string, err error)
	// MayShow checks that a pass is for this keeper, and from a party's call for the question's texts.
	MayShow(_ context.Context, _ record.QuestionID, _ *record.Pass, keeper record.Validator) error
	// Erased reports whether a record on the log has erased the entry. If it is not sure, the log will soon tell.
	Erased(*Entry) (erased, sure bool)
	// Orphaned reports whether the entry's request is surely not on the log, and cannot come.
	Orphaned(*Entry) bool
	// Filed reports whether the log has the entry's request, with its question, contract, author and hash.
	Filed(*Entry) (bool, error)
	// Owner returns the application that owns a contract, or "". That of an old one-off question may be in the archive.
	Owner(contract string) (string, error)
	// Keepers returns the validators that keep an owner's texts.
	Keepers(owner string) record.Keepers
	// Sync returns once this node has applied all that was ordered before the call.
	Sync(context.Context) error
}

// A Keeper is one validator's part: it keeps texts for others, and has others
// keep the texts that it is handed. It is safe for concurrent use.
type Keeper struct {
	self    record.Validator
	safe    *safe
	rules   Rules
	links   *links
	logger  *slog.Logger
	silent  sync.Map // the validators that outlasted its patience, and have not answered since
	owners  sync.Map // of the contracts that have had texts here
	doubts  sync.Map // the questions that have texts which may prove to be erased
	repairs sync.Map // by validator
	taken   sync.Map // the texts that it was lately asked to keep, by the digest of their message
	erasing chan record.QuestionID
	overdue chan struct{} // more was erased than erasing holds

	reviewed atomic.Bool // owners is complete
}

// New returns a keeper whose texts are in dir. It opens nothing until it must.
func New(self record.Validator, dir string, rules Rules, dial Dial, logger *slog.Logger) *Keeper {
	k := &Keeper{
		self: self, safe: &safe{dir: dir}, rules: rules, links: newLinks(dial), logger: logger,
		erasing: make(chan record.QuestionID, 4096), overdue: make(chan struct{}, 1),
	}
	k.safe.generation.Store(rand.Uint64())
	return k
}

// OnErasure tells the keeper that the log has erased some of a question's texts. It never waits.
func (k *Keeper) OnErasure(id record.QuestionID) {
	select {
	case k.erasing <- id:
	default:
		select {
		case k.overdue <- struct{}{}:
		default:
		}
	}
}

// Run destroys texts as the log erases them, and repairs other keepers, until ctx
// ends. It begins by going through them all, since it may have been away for an erasure.
func (k *Keeper) Run(ctx context.Context) {
	defer k.safe.close()
	defer k.links.close()
	var repairing sync.WaitGroup
	defer repairing.Wait()
	repairing.Go(func() { k.repairOthers(ctx) })
	next, again := time.NewTimer(0), time.NewTicker(doubtEvery)
	for {
		var err error
		select {
		case id := <-k.erasing:
			err = k.erase(ctx, id)
		case <-again.C:
			for id := range k.doubts.Range {
				k.doubts.Delete(id)
				k.OnErasure(id.(record.QuestionID))
			}
		case <-k.overdue:
			next.Reset(0)
		case <-next.C:
			next.Reset(reviewEvery)
			err = k.review(ctx)
			if err == nil {
				k.reviewed.Store(true)
			}
		case <-ctx.Done():
			return
		}
		if err != nil && ctx.Err() == nil {
			k.logger.Debug("erased statements will be looked for again", "error", err)
			next.Reset(time.Second)
		}
	}
}

// erase destroys a question's erased texts. That a request is not on the log counts only after a sync:
// a node that replays its log has texts on its disk whose requests it has yet to meet again.
func (k *Keeper) erase(ctx context.Context, id record.QuestionID) error {
	var unfiled bool
	err := k.safe.destroy(ctx, id[:], func(e *Entry) bool {
		if k.erasedAfterFiling(e) {
			return true
		}
		unfiled = k.erased(e) || unfiled
		return false
	})
	if err != nil || !unfiled {
		return err
	} else if err := k.rules.Sync(ctx); err != nil {
		return err
	}
	return k.safe.destroy(ctx, id[:], k.erased)
}

// erasedAfterFiling reports whether the log has an entry's request, and then its erasure. No later block can change that.
func (k *Keeper) erasedAfterFiling(e *Entry) bool {
	filed, _ := k.rules.Filed(e)
	return filed && k.erased(e)
}

// erased reports whether an entry is surely erased, if this node has synced since it took it. If that is in doubt, it will be looked at again.
func (k *Keeper) erased(e *Entry) bool {
	erased, sure := k.rules.Erased(e)
	if !sure {
		k.doubts.Store(e.Question, true)
	}
	return erased && sure
}

// intact reports whether an entry is surely not erased.
func (k *Keeper) intact(e *Entry) bool {
	erased, sure := k.rules.Erased(e)
	return sure && !erased
}

func (k *Keeper) review(ctx context.Context) error {
	if !k.safe.exists() {
		return nil
	} else if err := k.rules.Sync(ctx); err != nil {
		return err
	}
	synced := time.Now()
	return k.safe.destroy(ctx, nil, func(e *Entry) bool {
		k.noteOwner(e)
		age := synced.Sub(time.UnixMilli(e.Unix))
		return k.erased(e) || age > orphanAge && age < provenAge && k.rules.Orphaned(e)
	})
}

// noteOwner leaves one that cannot be told just now to the next review.
func (k *Keeper) noteOwner(e *Entry) {
	if owner, err := k.rules.Owner(e.Contract); err == nil {
		k.owners.Store(owner, true)
	}
}

// answer does what a validator asks, be it this one or another.
func (k *Keeper) answer(ctx context.Context, m *message) (r reply, err error) {
	r.Number, r.Generation = m.Number, k.safe.generation.Load()
	switch {
	case m.Request != nil && len(m.Hashes) == 1:
		r.Texts, err = k.recall(ctx, m.Request, m.Text.Salt, m.Hashes[0])
	case m.Request != nil:
		err = k.keepOnce(ctx, m)
	case m.Pass != nil:
		r.Texts, err = k.show(ctx, m.Question, m.Pass, m.Hashes)
	case len(m.Offered) > 0:
		r.Lacking, err = k.lacks(m.Offered)
	case len(m.Copies) > 0:
		err = k.adopt(ctx, m.Copies)
	}
	r.Done = err == nil
	return r, err
}

// admit makes an entry of a text, if it is the one that a party signed.
func (k *Keeper) admit(ctx context.Context, r *record.Request, text record.Text) (*Entry, error) {
	if text.Words == "" || text.Check() != nil || r.Check() != nil || !bytes.Equal(text.Hash(), r.Text) {
		return nil, errors.New("the text is not the one that was signed")
	}
	id, contract, err := k.rules.MayKeep(ctx, r)
	now := time.Now()
	return &Entry{
		Question: id, Request: r.Digest(), Contract: contract, Author: r.App, Unix: now.UnixMilli(), Text: text,
		Kind: r.Kind, Signer: r.Signer, Until: min(r.Until, now.Add(provenAge/2).UnixMilli()), // or it would never be dropped as an orphan
	}, err
}

func (k *Keeper) keep(ctx context.Context, r *record.Request, text record.Text) error {
	entry, err := k.admit(ctx, r, text)
	if err != nil {
		return err
	} else if k.erased(entry) {
		return nil // Sending a request again does not undo an erasure.
	}
	if filed, _ := k.rules.Filed(entry); filed {
		entry.Until = 0 // Any copy will do, since none is an orphan.
	}
	return k.store(entry)
}

// recall gives the salt of the text that has a hash, if its author has signed its very words again with another. For other words the salt is empty.
// The author needs that if it first signed with another key. Neither side sends the words, since either may be a liar.
func (k *Keeper) recall(ctx context.Context, r *record.Request, salt, hash []byte) (texts []record.Text, _ error) {
	id, _, err := k.rules.MayKeep(ctx, r)
	if err != nil {
		return nil, err
	}
	first := *r
	first.Text = hash
	request := first.Digest()
	err = k.safe.each(ctx, slices.Concat(id[:], request[:]), func(_ slot, e *Entry) error {
		if e == nil || !k.intact(e) {
			return nil
		}
		texts = make([]record.Text, 1)
		if bytes.Equal(record.Text{Salt: salt, Words: e.Text.Words}.Hash(), r.Text) {
			texts[0].Salt = e.Text.Salt
		}
		return nil
	})
	return texts, err
}

func (k *Keeper) store(entries ...*Entry) error {
	if err := k.safe.put(entries...); err != nil {
		k.logger.Warn("cannot keep a statement", "error", err)
		return err
	}
	for _, e := range entries {
		k.noteOwner(e)
		if k.erased(e) { // The erasure came meanwhile, and may have been acted on already.
			k.OnErasure(e.Question)
		}
	}
	return nil
}

// show gives only the texts that are asked for, since a party can have junk kept beside them.
func (k *Keeper) show(ctx context.Context, id record.QuestionID, pass *record.Pass, hashes [][]byte) (texts []record.Text, err error) {
	if err := k.rules.MayShow(ctx, id, pass, k.self); err != nil {
		return nil, err
	}
	err = k.safe.each(ctx, id[:], func(_ slot, e *Entry) error {
		if e == nil {
			k.OnErasure(id) // That clears the damage away, and the others then make up for it.
		}
		if e == nil || len(texts) == maxTexts {
			return nil
		}
		hash := e.Text.Hash()
		i := slices.IndexFunc(hashes, func(wanted []byte) bool { return bytes.Equal(wanted, hash) })
		if i >= 0 && k.intact(e) {
			texts, hashes = append(texts, e.Text), slices.Concat(hashes[:i], hashes[i+1:])
		}
		return nil
	})
	return texts, err
}
