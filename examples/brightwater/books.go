package main

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"go.etcd.io/bbolt"

	"github.com/tallyhall/tallyhall/client"
)

// The books stand in for an insurer's database. Any with transactions would do.
type books struct{ *bbolt.DB }

var (
	allClaims    = []byte("claims")   // question id → claim
	unsentClaims = []byte("unsent")   // the same, until it has a receipt
	openClaims   = []byte("open")     // the same, until it has ended; its sequence is the cursor
	endedClaims  = []byte("ended")    // question id → seq; of the result that paid, if a recovery had it end twice
	heldPolicies = []byte("held")     // those on which a recovery has undone a payout
	outcomes     = []byte("outcomes") // seq → outcome; none is ever removed
)

// An outcome is a payout, if it is final and has paid something. It keeps its
// proof, for the auditors.
type outcome struct {
	Reference string
	Question  client.Question
	Undone    bool // a recovery of the network has given it up, after it was booked
	Again     bool // its question has paid before, by another result, so this is no payout
	Held      bool // the network has forgotten a payout on its policy, and this may be the same
}

func openBooks(file string) (*books, error) {
	db, err := bbolt.Open(file, 0o600, &bbolt.Options{Timeout: 5 * time.Second})
	if err != nil {
		return nil, fmt.Errorf("open %s (is another brightwater using it?): %w", file, err)
	}
	return &books{db}, db.Update(func(tx *bbolt.Tx) error {
		for _, name := range [][]byte{allClaims, unsentClaims, openClaims, endedClaims, heldPolicies, outcomes} {
			if _, err := tx.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		return nil
	})
}

// enter adds the claims that are new. A clash is a reference that another claim has.
func (b *books) enter(claims []claim) (clashes map[int]error, err error) {
	clashes = map[int]error{}
	return clashes, b.Update(func(tx *bbolt.Tx) (err error) {
		for i, c := range claims {
			id, value := []byte(c.ID), encode(c)
			switch earlier := tx.Bucket(allClaims).Get(id); {
			case earlier == nil:
				err = errors.Join(err, tx.Bucket(allClaims).Put(id, value), tx.Bucket(unsentClaims).Put(id, value))
				if tx.Bucket(endedClaims).Get(id) == nil { // Otherwise it was asked long ago, and is booked already.
					err = errors.Join(err, tx.Bucket(openClaims).Put(id, value))
				}
			case !bytes.Equal(earlier, value):
				clashes[i] = fmt.Errorf("another claim has the reference %q", c.Reference)
			}
		}
		return err
	})
}

func (b *books) unsent() (claims []claim, err error) {
	err = each(b, unsentClaims, func(c claim) { claims = append(claims, c) })
	return claims, err
}

// sent forgets the claims that were refused for good for a fault of their own, so that they can be mended.
func (b *books) sent(claims []claim, refused map[string]error) error {
	return b.Update(func(tx *bbolt.Tx) (err error) {
		for _, c := range claims {
			if whyToKeep(refused[c.ID]) != "" {
				continue
			}
			id := []byte(c.ID)
			if err = errors.Join(err, tx.Bucket(unsentClaims).Delete(id)); refused[c.ID] != nil {
				err = errors.Join(err, tx.Bucket(allClaims).Delete(id), tx.Bucket(openClaims).Delete(id))
			}
		}
		return err
	})
}

// standing returns the cursor, and the open claims by id.
func (b *books) standing() (cursor uint64, open map[string]claim, err error) {
	err = b.View(func(tx *bbolt.Tx) error {
		cursor = tx.Bucket(openClaims).Sequence()
		return nil
	})
	open = map[string]claim{}
	return cursor, open, errors.Join(err, each(b, openClaims, func(c claim) { open[c.ID] = c }))
}

// close is why each payout is written exactly once. One transaction writes it,
// closes its claim and moves the cursor, so a crash leaves all three or none.
// It returns the outcomes that are news: this one, unless the books had it, and before it any that it shows to be undone.
func (b *books) close(o outcome, seq uint64) (news []outcome, err error) {
	err = b.Update(func(tx *bbolt.Tx) (err error) {
		id, place := []byte(o.Question.ID), placeOf(seq)
		all, ended, open := tx.Bucket(outcomes), tx.Bucket(endedClaims), tx.Bucket(openClaims)
		if news, err = undoBetween(all, open.Sequence(), seq); err != nil {
			return err
		}
		held := tx.Bucket(heldPolicies)
		for _, undone := range news {
			if undone.Question.Paid > 0 {
				err = errors.Join(err, held.Put([]byte(undone.Question.Contract), []byte{1}))
			}
		}
		if had := all.Get(place); had != nil {
			err, o.Undone = errors.Join(err, json.Unmarshal(had, &o)), false
			return errors.Join(err, all.Put(place, encode(o)), open.SetSequence(seq))
		}
		var earlier outcome
		if at := ended.Get(id); at != nil {
			err = errors.Join(err, json.Unmarshal(all.Get(at), &earlier))
		}
		if o.Again = earlier.Question.Paid > 0; !o.Again {
			err = errors.Join(err, ended.Put(id, place))
		}
		o.Held = !o.Again && o.Question.Paid > 0 && held.Get([]byte(o.Question.Contract)) != nil
		news = append(news, o)
		return errors.Join(err, all.Put(place, encode(o)), open.Delete(id), open.SetSequence(seq))
	})
	return news, err
}

// dismiss closes a claim that is not the office's to pay, and books nothing.
func (b *books) dismiss(id string) error {
	return b.Update(func(tx *bbolt.Tx) error { return tx.Bucket(openClaims).Delete([]byte(id)) })
}

func placeOf(seq uint64) []byte { return binary.BigEndian.AppendUint64(nil, seq) }

// undoBetween marks the outcomes between two results that follow each other in the stream. There are any only after a rewind.
func undoBetween(all *bbolt.Bucket, last, next uint64) (undone []outcome, err error) {
	for {
		place, value := all.Cursor().Seek(placeOf(last + 1))
		if place == nil || binary.BigEndian.Uint64(place) >= next {
			return undone, nil
		}
		var o outcome
		if err := json.Unmarshal(value, &o); err != nil {
			return nil, err
		}
		if last = binary.BigEndian.Uint64(place); !o.Undone {
			o.Undone = true
			if err := all.Put(placeOf(last), encode(o)); err != nil {
				return nil, err
			}
			undone = append(undone, o)
		}
	}
}

// rewind has the next run read every result again, so it takes no node's word for what a recovery has kept.
func (b *books) rewind() error {
	return b.Update(func(tx *bbolt.Tx) error { return tx.Bucket(openClaims).SetSequence(0) })
}

func (b *books) report(to io.Writer) error {
	rows := [][]string{{"claim", "policy", "status", "paid", "question"}}
	err := each(b, outcomes, func(o outcome) {
		q, status := o.Question, string(o.Question.Status)
		if o.Again {
			status, q.Paid = "ended_again", 0
		}
		if o.Held {
			status = "held"
		}
		if o.Undone {
			status = "undone"
		}
		rows = append(rows, []string{o.Reference, q.Contract, status, strconv.FormatInt(q.Paid, 10), q.ID})
	})
	return errors.Join(err, csv.NewWriter(to).WriteAll(rows))
}

func each[T any](b *books, bucket []byte, visit func(T)) error {
	return b.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(bucket).ForEach(func(_, value []byte) error {
			var v T
			if err := json.Unmarshal(value, &v); err != nil {
				return err
			}
			visit(v)
			return nil
		})
	})
}

func encode(v any) []byte {
	value, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("our own types must encode: %v", err))
	}
	return value
}
