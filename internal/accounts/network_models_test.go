package accounts_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestTheModelsOfAnyHeightAreThoseThatWereSealedThen(t *testing.T) {
	s := newStage(t)
	sealed := map[uint64]*record.Digest{s.books.Now.Height: nil}
	greet := func(after time.Duration, from record.Validator, isReplay bool, want string, models ...string) {
		t.Helper()
		s.pass(after)
		height := s.books.Now.Height
		for _, model := range models {
			batch := &record.Batch{From: from, Height: height - 1, Hello: true, Model: model}
			if isReplay {
				batch.Height = 0
			}
			s.books.Take(record.Verified{Batch: batch}, s)
		}
		sealed[height] = s.books.ModelsDigest
		for _, m := range s.books.ModelsAt(height) {
			if got := m.At(height + 1); m.Validator == int(from) && got != want {
				t.Errorf("after %q, the model is %q; want %q", models, got, want)
			}
		}
	}
	greet(time.Minute, 2, false, "small", "small")
	greet(time.Minute, 0, false, "first", "first")
	greet(time.Second, 0, false, "first", "first")
	greet(time.Minute, 0, false, "second", "second")
	greet(time.Minute, 0, true, "", "first")
	greet(time.Minute, 0, false, "third", "third")
	greet(time.Second, 0, false, "", "too soon")
	greet(time.Minute, 2, false, "", "two in", "one block")
	greet(time.Minute, 0, false, "", "no\xfftext")
	greet(time.Minute, 2, false, "large", "large")
	for height, want := range sealed {
		if then := s.books.ModelsAt(height); !reflect.DeepEqual(accounts.DigestOfModels(then), want) {
			t.Errorf("at %d they are %v, which was not sealed", height, then)
		}
	}
}
