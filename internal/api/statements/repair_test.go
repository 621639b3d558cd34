package statements

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (n *network) name(keepers ...record.Validator) { n.rules.keepers.Store(&keepers) }

func (n *network) file(v int) string { return filepath.Join(n.dir, fmt.Sprint(v), "texts") }

// give has one keeper alone take some texts.
func (n *network) give(v record.Validator, from, to int) {
	for i := from; i < to; i++ {
		r, text := letter(i)
		if err := n.keepers[v].keep(n.t.Context(), r, text); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *network) awaitTexts(v, from, to int) {
	for i := from; i < to; {
		r, _ := letter(i)
		if has, _ := n.keepers[v].safe.has(label{Question: record.QuestionFor(r.App, r.Key), Request: r.Digest()}); has {
			i++
		} else {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestKeepersMakeUpForWhatEachLoses(t *testing.T) {
	t.Parallel()
	const texts = maxOffered + 50
	n := newNetwork(t)
	n.name(0, 1, 2, 3) // The dead one and the silent one hold up nobody.
	n.give(4, 0, 10)   // a stand-in
	n.awaitTexts(0, 0, 10)
	old, err := os.ReadFile(n.file(0))
	n.must(err)
	n.give(0, 10, texts)
	n.awaitTexts(3, 0, texts)

	for _, lose := range []func(){
		func() { n.must(os.RemoveAll(filepath.Dir(n.file(0)))) },
		func() { n.must(os.WriteFile(n.file(0), old, 0o600)) },
		func() {
			file, _ := os.ReadFile(n.file(0))
			n.must(os.WriteFile(n.file(0), bytes.ReplaceAll(file, []byte("7 days"), []byte("8 days")), 0o600))
		},
	} {
		n.stops[0]()
		lose()
		n.start(0)
		n.awaitTexts(0, 0, texts)
	}
	if _, text := letter(texts - 1); !slices.Equal(n.holders(text.Words), []int{0, 3}) {
		t.Errorf("it is kept by %v", n.holders(text.Words))
	}
	n.name(0, 5)
	n.awaitTexts(5, 0, texts)
}

func TestACopyIsTakenOnlyIfTheLogBearsItOut(t *testing.T) {
	n := newNetwork(t)
	n.rules.erased.Store(true)
	var copies []Entry
	for i := range 3 {
		r, text := letter(i)
		copies = append(copies, Entry{Question: record.QuestionFor(r.App, r.Key), Request: r.Digest(), Text: text})
	}
	copies[1].Text.Words = "We sank."
	_, err := n.keepers[5].ask(t.Context(), 0, message{Copies: copies})
	n.must(err)
	for i, want := range []int{0, 0, 1} {
		if holders := n.holders(copies[i].Text.Words); len(holders) != want {
			t.Errorf("%q is kept by %v", copies[i].Text.Words, holders)
		}
	}
}

func TestATextIsCopiedOnceItsRequestReachesTheLog(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.rules.late.Store(true)
	n.name(0, 3)
	n.give(0, 0, 2)
	n.awaitTexts(3, 1, 2)
	if _, text := letter(0); len(n.holders(text.Words)) != 1 {
		t.Error("a text that is not on the log was copied")
	}
	n.rules.late.Store(false)
	n.awaitTexts(3, 0, 2)
}

func TestTheTextsOfOneWhoLeftAreInherited(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.give(4, 0, 20)
	n.stops[4]()
	n.rules.erased.Store(true)
	n.name(0, 3)
	file, err := os.ReadFile(n.file(4))
	file[0] ^= 16 // the length of the first, which is erased anyway
	inherited := filepath.Join(filepath.Dir(n.file(0)), inheritedFile)
	n.must(errors.Join(err, os.MkdirAll(filepath.Dir(inherited), 0o700), os.WriteFile(n.file(4), file, 0o600), os.Rename(n.file(4), inherited)))
	n.awaitTexts(3, 1, 20)
	for err == nil {
		time.Sleep(5 * time.Millisecond)
		_, err = os.Stat(inherited)
	}
}

// A node that has carried many applications' texts has every validator to repair.
func TestACarrierGreetsOnlySoManyKeepersASecond(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		const validators, seconds = 400, 60
		var all []record.Validator
		for v := range record.Validator(validators) {
			all = append(all, v)
		}
		rules := new(lenient)
		rules.keepers.Store(&all)
		var greeted atomic.Int64
		dial := func(context.Context, record.Validator) (Link, error) {
			greeted.Add(1)
			return nil, errUnanswered
		}
		k := New(0, t.TempDir(), rules, dial, slog.New(slog.DiscardHandler))
		k.owners.Store("acme", true)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		k.repairOthers(ctx)
		if n := greeted.Load(); n < 2*validators || n > validators+40*seconds {
			t.Errorf("it greeted keepers %d times in %d s", n, seconds)
		}
	})
}

// hurried rules can look up only so many more texts.
type hurried struct {
	lenient
	left int
}

func (h *hurried) Filed(e *Entry) (bool, error) {
	if h.left--; h.left < 0 {
		return false, errors.New("its question is being sealed")
	}
	return h.lenient.Filed(e)
}

func TestABusyHeirGetsFurtherWithEachTry(t *testing.T) {
	const texts, each = 20, 5
	var entries []Entry
	for i := range texts {
		r, text := letter(i)
		entries = append(entries, Entry{Question: record.QuestionFor(r.App, r.Key), Request: r.Digest(), Text: text})
	}
	rules := new(hurried)
	k := New(0, t.TempDir(), rules, nil, slog.New(slog.DiscardHandler))
	defer k.safe.close()
	for try := 1; try <= texts/each; try++ {
		rules.left = each
		if err := k.adopt(t.Context(), entries); (err == nil) != (try*each == texts) {
			t.Fatalf("try %d, with time for %d of %d texts in each: %v", try, each, texts, err)
		}
	}
	for _, e := range entries {
		if has, err := k.safe.has(e.label()); !has {
			t.Errorf("it lacks %q: %v", e.Text.Words, err)
		}
	}
}

// An operator wipes the next machine as soon as the count is 0.
func TestNoKeeperIsCountedAsRepairedBeforeItIs(t *testing.T) {
	t.Parallel()
	_, text := letter(0)
	n := newNetwork(t)
	n.name(0, 3)
	n.give(0, 0, 1)
	gate := func(after string, holder, keeper int) {
		for n.keepers[holder].Unrepaired(t.Context()) > 0 {
			time.Sleep(time.Millisecond)
		}
		if !slices.Contains(n.holders(text.Words), keeper) {
			t.Errorf("after %s the count is 0, and validator %d lacks the text", after, keeper)
		}
		n.awaitTexts(keeper, 0, 1)
	}
	wipe := func(v int) {
		n.stops[v]()
		n.must(os.RemoveAll(filepath.Dir(n.file(v))))
		n.start(v)
	}
	gate("the first text", 0, 3)
	gate("a repair", 0, 3)
	wipe(3)
	gate("a wipe", 0, 3)

	n.stops[0]()
	wipe(3)
	n.start(0)
	gate("the holder's restart", 0, 3)

	n.name(0, 3, 4)
	gate("a change of keepers", 0, 4)
}
