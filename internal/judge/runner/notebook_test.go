package runner

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func notebookIn(dir string) *Notebook { return NewNotebook(dir, 4, slog.New(slog.DiscardHandler)) }

// firstWord starts a runner on a directory with one duty, and returns what it first sends. The runner runs on.
func firstWord(t *testing.T, dir, text string, duty kernel.Duty) record.Records {
	web := webFunc(func(url string) source.Page { return source.Page{URL: url, Outcome: source.Read, Text: text} })
	d, sent := assigned(dir, web, modelFunc(func(model.Request) (string, error) { return whole, nil }), duty)
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); <-d.stopped })
	go d.Run(ctx)
	return <-sent
}

// The second runner has only what was on the disk at the moment when the first let its commitment go.
func TestPassagesAreOnTheDiskBeforeTheirCommitmentIsSent(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "grounds")
		commit := firstWord(t, dir, page, kernel.Duty{Kind: kernel.Sit}).Commits[0]
		for _, kind := range []kernel.DutyKind{kernel.Reveal, kernel.Explain} {
			said := firstWord(t, dir, "The page has changed.", kernel.Duty{Kind: kind, Explain: true, Commitment: commit.Commitment(), Hidden: commit.Hidden})
			if len(said.Reveals) != 1 || said.Reveals[0].Explanation == nil || said.Reveals[0].Explanation.Evidence[0].Passage == "" {
				t.Errorf("after a restart it says %+v", said)
			}
		}
	})
}

func TestASeatVotesThoughItCannotSaveItsPassages(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		if said := firstWord(t, filepath.Join(os.DevNull, "grounds"), page, kernel.Duty{Kind: kernel.Sit}); len(said.Commits) != 1 {
			t.Errorf("it says %+v", said)
		}
	})
}

func groundsOf(hearing record.HearingID) *judge.Grounds {
	digest := record.Hash("test", record.Number(hearing))
	return &judge.Grounds{
		Hearing: hearing, Commitment: record.Commitment(digest[:len(record.Commitment{})]),
		Answer: []byte(`{"hours":53}`), Evidence: []record.Evidence{{Passage: "closed for 53 hours"}},
	}
}

func TestATornOrDamagedEntrySpoilsNoOther(t *testing.T) {
	n := notebookIn(t.TempDir())
	spoilt, other := groundsOf(1), groundsOf(2)
	n.save([]*judge.Grounds{spoilt})
	entry := must(os.ReadFile(n.fileOf(1)))
	for at := range entry {
		flipped := append([]byte(nil), entry...)
		flipped[at] ^= 1
		for _, left := range [][]byte{entry[:at], flipped} {
			if err := os.WriteFile(n.fileOf(1), append(left[:len(left):len(left)], entryOf(other)...), 0o600); err != nil {
				t.Fatal(err)
			}
			if got := n.find(1, spoilt.Commitment); got != nil && !reflect.DeepEqual(got, spoilt) {
				t.Errorf("spoilt at byte %d, it reads as %+v", at, got)
			}
			if !reflect.DeepEqual(n.find(2, other.Commitment), other) {
				t.Errorf("spoilt at byte %d, it takes the next entry with it", at)
			}
		}
	}
}

func TestAmongManyValidatorsASaveSyncsOneFile(t *testing.T) {
	dir := t.TempDir()
	n, first, last := NewNotebook(dir, 400, slog.New(slog.DiscardHandler)), groundsOf(1), groundsOf(100_000)
	n.save([]*judge.Grounds{first, last})
	n.Prune(func(_, until record.HearingID) bool { return until < last.Hearing })
	if files := must(os.ReadDir(dir)); len(files) != 1 || n.find(1, first.Commitment) == nil || n.find(last.Hearing, last.Commitment) == nil {
		t.Errorf("both must be found in one file, and there are %v", files)
	}
}

func TestOnlyTheGroundsOfHearingsThatAreOverArePruned(t *testing.T) {
	n := notebookIn(t.TempDir())
	parked, over := groundsOf(hearingsInFile-1), groundsOf(hearingsInFile)
	n.save([]*judge.Grounds{parked, over})
	n.Prune(func(first, last record.HearingID) bool { return parked.Hearing < first || parked.Hearing > last })
	if n.find(parked.Hearing, parked.Commitment) == nil || n.find(over.Hearing, over.Commitment) != nil {
		t.Error("it has kept the wrong ones")
	}
}
