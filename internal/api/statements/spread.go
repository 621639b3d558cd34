package statements

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// patience with a keeper, before the next is asked too. A text that falls to
	// the next is on a disk that its application did not name, so this is long.
	patience = 2 * time.Second
	// A search that has found nothing widens by this many at a time.
	searchWidth = 16
	// After so long it asks all the rest at once, or silent liars could use up a reader's time.
	searchInTurn = 2 * patience
)

// A Roster says who keeps a question's texts.
type Roster struct {
	Named int                // the first so many of Order
	Order []record.Validator // every validator, in the order that they stand in for those
}

// NewRoster returns the roster of some keepers among the members, who are in order.
func NewRoster(named, members []record.Validator) Roster {
	roster := Roster{Named: min(max(len(named), 1), len(members)), Order: slices.Clip(named)}
	from := 0
	if len(named) > 0 {
		from, _ = slices.BinarySearch(members, named[len(named)-1])
	}
	for _, v := range slices.Concat(members[from:], members[:from]) {
		if !slices.Contains(named, v) {
			roster.Order = append(roster.Order, v)
		}
	}
	return roster
}

// Keep returns once as many validators as the question has keepers have the text
// on their disks. For each that fails or is slow, it asks the next.
//
// This one keeps a copy too, since all of those may be lying. It has seen the text anyway.
func (k *Keeper) Keep(ctx context.Context, roster Roster, r *record.Request, text record.Text) error {
	if err := k.keepOnce(ctx, &message{Request: r, Text: text}); err != nil {
		return err
	}
	return k.spread(ctx, roster, message{Request: r, Text: text})
}

func (k *Keeper) spread(ctx context.Context, roster Roster, m message) error {
	kept := 0
	done := k.poll(ctx, roster, m, func(int, []record.Text) (wanted int) {
		kept++
		return roster.Named - kept
	})
	// An application may name so many that none is left to stand in.
	if all := len(roster.Order); !done && kept < all-(all-1)/3 {
		return errors.New("too few validators have kept the text")
	}
	return nil
}

// Find returns the texts that have these hashes, by hash, or those that it can
// find before ctx ends. It asks the question's keepers, and then the others.
func (k *Keeper) Find(ctx context.Context, roster Roster, id record.QuestionID, call *record.Call, hashes [][]byte) map[string]record.Text {
	found, missing := map[string]record.Text{}, map[string]bool{}
	for _, hash := range hashes {
		missing[string(hash)] = true
	}
	if len(missing) == 0 {
		return found
	}
	answers := 0
	k.poll(ctx, roster, message{Question: id, call: call, Hashes: hashes}, func(_ int, texts []record.Text) (wanted int) {
		for _, text := range texts {
			if hash := string(text.Hash()); missing[hash] {
				found[hash] = text
				delete(missing, hash)
			}
		}
		answers++
		switch {
		case len(missing) == 0:
			return 0
		case answers < roster.Named:
			return 1
		}
		return searchWidth
	})
	return found
}

// Recall returns the salt that gave a text's words this hash when the same request was
// first signed, or nil if nobody has those words. After the keepers it asks the others for a while,
// since a past keeper or a stand-in may have the only copy. An error means that too few answered.
func (k *Keeper) Recall(ctx context.Context, roster Roster, r *record.Request, text record.Text, hash []byte) (salt []byte, _ error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	answers, unheard, isKept := 0, roster.Named, false
	k.poll(ctx, roster, message{Request: r, Text: record.Text{Salt: text.Salt}, Hashes: [][]byte{hash}}, func(place int, texts []record.Text) (wanted int) {
		if len(texts) > 0 && bytes.Equal(record.Text{Salt: texts[0].Salt, Words: text.Words}.Hash(), hash) {
			salt = texts[0].Salt
			return 0
		}
		answers, isKept = answers+1, isKept || len(texts) > 0
		if place < roster.Named {
			unheard--
		}
		if answers == roster.Named {
			time.AfterFunc(patience, enough)
		} else if answers < roster.Named {
			return roster.Named - answers
		}
		return searchWidth
	})
	if salt == nil && (answers < roster.Named || unheard > 0 && !isKept) {
		return nil, errors.New("too few keepers have answered")
	}
	return salt, nil
}

// poll sends a message down the roster, and gives each answer to take, which
// says how many more it wants. It reports whether take came to want none.
func (k *Keeper) poll(ctx context.Context, roster Roster, m message, take func(place int, _ []record.Text) (wanted int)) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		place int
		texts []record.Text
		err   error
	}
	answers := make(chan answer, len(roster.Order))
	began, slow := time.Now(), time.NewTicker(patience)
	defer slow.Stop()

	hopeful := map[int]bool{} // asked lately, and not heard from
	// One that was lately silent is asked, but not waited for. That is so of only a
	// few, or after a stall everyone would be asked.
	givenUp := 0
	for wanted, asked, heard := roster.Named, 0, 0; wanted > 0; {
		for ; len(hopeful) < wanted && asked < len(roster.Order); asked++ {
			if _, silent := k.silent.Load(roster.Order[asked]); silent && givenUp < roster.Named {
				givenUp++
			} else {
				hopeful[asked] = true
			}
			go func(place int) {
				r, err := k.ask(ctx, roster.Order[place], m)
				answers <- answer{place, r.Texts, err}
			}(asked)
		}
		if heard == len(roster.Order) {
			return false
		}
		select {
		case a := <-answers:
			heard++
			delete(hopeful, a.place)
			if a.err == nil {
				k.silent.Delete(roster.Order[a.place])
				wanted = take(a.place, a.texts)
			}
		case <-slow.C:
			for place := range hopeful {
				k.silent.Store(roster.Order[place], true)
			}
			clear(hopeful)
			if m.call != nil && time.Since(began) >= searchInTurn {
				wanted = len(roster.Order)
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (k *Keeper) ask(ctx context.Context, to record.Validator, m message) (reply, error) {
	if m.call != nil {
		m.Pass = m.call.PassTo(to)
	}
	if to == k.self {
		return k.answer(ctx, &m)
	}
	return k.links.ask(ctx, to, m)
}
