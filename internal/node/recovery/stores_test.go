package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

func TestARecoveryNeedsEveryBlockFromAStoreOn(t *testing.T) {
	type disk struct{ checkpoint, first, last uint64 }
	for name, c := range map[string]struct {
		disks []disk
		want  string
	}{
		"old backups, and a log with no store": {[]disk{{50, 1, 55}, {50, 1, 55}, {0, 100, 174}}, "blocks 56 to 99"},
		"one block is missing":                 {[]disk{{0, 57, 174}, {50, 1, 55}}, "at validators [0]"},
		"the logs meet":                        {[]disk{{0, 56, 174}, {50, 1, 55}}, "<nil>"},
		"a third log joins them":               {[]disk{{0, 100, 174}, {0, 40, 120}, {50, 1, 55}}, "<nil>"},
		"a store is beyond the gap":            {[]disk{{50, 1, 55}, {150, 100, 174}}, "<nil>"},
		"a log is whole":                       {[]disk{{0, 1, 174}, {}}, "<nil>"},
		"a store and its log are apart":        {[]disk{{150, 0, 0}, {50, 1, 55}, {0, 100, 174}}, "a copy of validator 2's"},
		"a store can fetch its log":            {[]disk{{150, 0, 0}, {0, 1, 120}, {0, 100, 174}}, "<nil>"},
		"nobody has a store":                   {[]disk{{0, 100, 174}, {}}, "restore a backup"},
	} {
		r, plan := &Run{Folder: t.TempDir(), Home: new(home.Home)}, order.Draft{Recovery: order.Recovery{Height: 174}}
		r.Home.Genesis = &home.Genesis{Version: home.Version}
		for member, d := range c.disks {
			plan.Holdings = append(plan.Holdings, order.Holding{Member: member, Height: int64(d.last)})
			if err := r.Post(footingFile(member), footing{d.checkpoint, d.first}); err != nil {
				t.Fatal(err)
			}
		}
		if got := fmt.Sprint(r.checkSomeStore(plan)); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
