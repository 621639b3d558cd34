package replica

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A tardy listener keeps a block only once the hall has decided the next.
type tardy struct {
	deaf
	*story
	unkept *Decision
}

func (l *tardy) Decided(*Block, Applied) (err error) {
	if l.unkept != nil {
		_, err = l.Keep(l.unkept)
	}
	return err
}

// The key is asked again in every block, and so in the one just after its question has ended.
func TestAQuestionThatIsNotYetStoredIsNotAskedAgain(t *testing.T) {
	s := begin(t)
	for s.EndedCount() == 0 {
		s.block(append(s.shares(), s.carry(s.ask("k")))...)
	}
	s.enter(s.shares()...)

	late := &tardy{story: newStory(t)}
	late.Replica = late.open(late.disk)
	late.Listener = late
	found := make(chan *Ended, 1)
	for _, raw := range s.log {
		d, err := late.Decide(late.Inspect(raw))
		s.must(err)
		if late.unkept = d; d.Sign != nil && d.Sign.Root != s.roots[raw.Height] {
			t.Fatalf("height %d has another root", raw.Height)
		}
		if len(d.Effects.Ended) > 0 {
			go func() {
				ended, _ := late.Ended(record.QuestionFor("app", "k"), false)
				found <- ended
			}()
		}
	}
	s.must(late.Decided(nil, Applied{}))
	if <-found == nil {
		t.Error("a reader found the question in neither the hall nor the store")
	}
}

func TestWhileOneCheckpointIsSavedTheNextAreOnlyDigested(t *testing.T) {
	s, slow := settled(t), newStory(t)
	slow.Replica = slow.open(slow.disk)
	slow.saving.Store(true)
	for _, raw := range s.log {
		if slow.block(raw.Entries...).Checkpoint != nil || slow.roots[raw.Height] != s.roots[raw.Height] {
			t.Fatalf("at height %d it held a checkpoint, or came to another root", raw.Height)
		}
	}
	slow.saving.Store(false)
	for slow.block(slow.shares()...).Checkpoint == nil {
	}
	slow.must(slow.Scrub(t.Context(), tireless))
}
