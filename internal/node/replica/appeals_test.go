package replica

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestOnlyAnAppealThatTheLogWouldTakeIsForeseen(t *testing.T) {
	s := newStory(t).patient(5 * time.Second)
	s.Replica = s.open(s.disk)
	s.found()
	s.block(s.carry(s.ask("k")))
	for len(s.block(s.votes(nil)...).Effects.Notices) == 0 {
	}
	appeal := s.request(record.Appeal, "a", record.QuestionFor("app", "k").String(), "")
	foresee := func(entry []byte) ([]kernel.Duty, bool) { return s.ForeseeAppeals(entry, s.Height()+1) }
	if duties, told := foresee(s.carry(appeal)); told || duties != nil {
		t.Errorf("before the seal, it foresees %d duties, and says %t", len(duties), told)
	}
	s.block(s.shares()...)

	forged, stranger := appeal, appeal
	forged.Sign(s.network, s.keys[1])
	stranger.App = "stranger"
	stranger.Sign(s.network, s.keys[0])
	batch := record.Batch{From: 1, Height: s.Height(), Records: record.Records{Requests: []record.Request{appeal}}}
	early := batch
	early.Height += outbox.Lifetime
	for name, entry := range map[string][]byte{
		"junk":                          []byte("junk"),
		"a forged appeal":               s.carry(forged),
		"a stranger's appeal":           s.carry(stranger),
		"an appeal of no question":      s.carry(s.request(record.Appeal, "a", record.QuestionFor("app", "other").String(), "")),
		"a forged batch":                batch.Sign(s.network, s.keys[2]),
		"a batch that is not yet valid": early.Sign(s.network, s.keys[1]),
	} {
		if duties, _ := foresee(entry); duties != nil {
			t.Errorf("%s gives it %d duties", name, len(duties))
		}
	}

	before := s.digest()
	duties, told := foresee(s.carry(appeal))
	if len(duties) != 1 || !told || s.digest() != before {
		t.Fatalf("a true appeal gives it %d duties, or has changed its state", len(duties))
	}
	if called := s.block(s.carry(appeal)).Effects.Duties; called[len(called)-1].Draw.Seed != duties[0].Draw.Seed {
		t.Errorf("it foresaw the draw %+v, and was called by %+v", duties[0].Draw, called[len(called)-1].Draw)
	}
	if duties, _ := foresee(s.carry(appeal)); duties != nil {
		t.Error("an appeal that has been filed is foreseen again")
	}
}
