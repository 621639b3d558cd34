package founding

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// attendAll has these operators attend at once, each with its own view of the folder.
func (w *network) attendAll(away []string, names ...string) {
	w.Helper()
	operators, ctx := errgroup.WithContext(w.Context())
	documents := make([][]byte, len(names))
	for i, name := range names {
		operators.Go(func() error {
			folder, err := Open(w.Dir)
			if err == nil {
				_, err = Attend(ctx, w.dirs[name], folder, away, func(Round, map[string]string) {})
				documents[i] = folder.Document()
			}
			return err
		})
	}
	w.check(operators.Wait())
	w.check(w.catchUp())
	for i, document := range documents {
		if !bytes.Equal(document, w.Document()) {
			w.Errorf("%s has another document", names[i])
		}
	}
}

func TestOperatorsNeedNoClerk(t *testing.T) {
	w := found(t, 7)
	w.propose(Change{Add: w.card("zoe"), Replace: w.card("v003"), Remove: []string{"v000"}})
	// Two who are called away turn up all the same, so that those who close a round differ on its minutes.
	w.attendAll([]string{"v000", "v006"}, "v000", "v001", "v002", "v003", "v004", "v005", "v006", "zoe")
	w.begin()
	w.expectSeals()
}

func TestOneWhoWaitsIsToldForWhom(t *testing.T) {
	w := found(t, 4)
	w.propose(Change{Reshare: true})
	w.step("v002")
	w.check(w.Post("v003", []byte("junk")))
	ctx, stop := context.WithCancel(t.Context())
	var told map[string]string
	_, err := Attend(ctx, w.dirs["v001"], w.Folder, nil, func(_ Round, missing map[string]string) {
		told = missing
		stop()
	})
	if err != context.Canceled || !slices.Equal(slices.Sorted(maps.Keys(told)), []string{"v000", "v003"}) || told["v003"] == Silent {
		t.Errorf("it was told %v, and ended with %v", told, err)
	}
}

func TestThoseCalledAwayAreWaitedForIfTheRoundNeedsThem(t *testing.T) {
	w := found(t, 4)
	w.propose(Change{Reshare: true})
	w.step("v002")
	ctx, stop := context.WithCancel(t.Context())
	var told []string
	_, err := Attend(ctx, w.dirs["v001"], w.Folder, []string{"v000", "v003"}, func(_ Round, missing map[string]string) {
		told = slices.Sorted(maps.Keys(missing))
		stop()
	})
	if err != context.Canceled || !slices.Equal(told, []string{"v000", "v003"}) {
		t.Errorf("it was told %v, and ended with %v", told, err)
	}
}

func TestSettingsChangeBySignaturesAlone(t *testing.T) {
	w := found(t, 4)
	for _, window := range []time.Duration{time.Minute, time.Hour} {
		w.propose(Change{Set: map[string]string{"appeal_window": window.String()}})
		w.speak(tricks{"v002": nil, "v003": nil})
		expectError(t, w.close(), "only 2 of 4")
		w.hold(tricks{"v003": nil})
		w.begin()
		next := w.Conclusion().Epoch
		if next.Hall.AppealWindow != window || !slices.Equal(next.Seal.Members, w.History.Chain[0].Seal.Members) {
			t.Errorf("the window is %v, or the shares have changed", next.Hall.AppealWindow)
		}
		w.expectSeals()
	}
	w.propose(Change{Add: w.card("zoe")})
	w.attendAll(nil, "v000", "v001", "v002", "v003", "zoe")
	w.begin()
	w.expectSeals()
}
