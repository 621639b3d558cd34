package replica

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A period's last result comes from the store, which is ahead of the hall while a node replays its log.
func TestAPeriodNamesTheSameLastResultAfterACrash(t *testing.T) {
	s, lasts := begin(t), map[uint64]bool{}
	for i := range 80 {
		period := record.Request{Kind: record.SealPeriod, Body: fmt.Appendf(nil, `{"Owner": "app", "Nonce": "%d"}`, i), Signature: make([]byte, ed25519.SignatureSize)}
		before := s.EndedCount()
		for _, reply := range s.block(append(s.shares(), s.carry(s.ask(fmt.Sprint(i))), s.carry(period))...).Effects.Replies {
			if p := reply.Period; p != nil {
				if lasts[p.Last] = true; p.Last != before {
					t.Fatalf("%d questions had ended, and the period is %+v", before, p)
				}
			}
		}
	}
	if len(lasts) < 3 {
		t.Fatalf("the periods named only %v", lasts)
	}
	disk := vfs.NewCrashableMem()
	r := s.open(disk)
	for crashAt := uint64(13); r.Now().Height < uint64(len(s.log)); {
		if r.Now().Height == crashAt {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			r, crashAt = s.open(disk), crashAt+13
		}
		raw := s.log[r.Now().Height]
		applied, err := r.Apply(r.Inspect(raw))
		s.must(err)
		if applied.Sign != nil && applied.Sign.Root != s.roots[raw.Height] {
			t.Fatalf("height %d has another root", raw.Height)
		}
	}
}
