package node_test

import (
	"context"
	"encoding/json"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

// With these arguments the test binary is a validator whose clock is 400 days ahead while a file exists.
func init() {
	if len(os.Args) != 4 || os.Args[1] != "wrong-clock" {
		return
	}
	h, err := home.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(node.Run(context.Background(), h, node.Hooks{Log: func(cfg *order.Config) {
		cfg.Clock = func() time.Time {
			if _, err := os.Stat(os.Args[3]); err == nil {
				return time.Now().Add(400 * 24 * time.Hour)
			}
			return time.Now()
		}
	}}))
}

// Validator 0 is honest, and its clock is wrong for three seconds. Validator 1 is the one liar, and stamps its votes alike.
func TestAWrongClockForAMomentLeavesNoMark(t *testing.T) {
	t.Parallel()
	for name, skewed := range map[string][]int{"control, the liar alone": {1}, "the liar and one wrong clock": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			wrong := filepath.Join(t.TempDir(), "wrong")
			for _, i := range skewed {
				v := n.Cluster.Nodes[i]
				v.Command = []string{v.Command[0], "wrong-clock", v.Home.Dir, wrong}
				n.restartResettled(i, func(*home.Settings) {})
			}
			params, _ := json.Marshal(map[string]any{"sites": n.Info.Sites, "place": world.Kessa.Place, "threshold_hours": 48, "payout": 10, "cover": 1000})
			year := time.Now().AddDate(1, 0, 0).Truncate(time.Second)
			n.must(n.Client.Create(n.ctx, "port_closure", client.Policy{ID: "for-a-year", Params: params, Cover: client.Cover{From: world.Dawn, Until: year}}))
			n.ask(1)
			n.agree(2, 3)

			n.must(os.WriteFile(wrong, nil, 0o600))
			time.Sleep(3 * time.Second)
			n.must(os.Remove(wrong))
			time.Sleep(10 * time.Second)

			// Validators 2 and 3 have had true clocks throughout. Old votes are dropped at each start, and every hour.
			n.checkpointed(2)
			n.restartResettled(2, func(*home.Settings) {})
			time.Sleep(time.Second)
			var policy struct{ Status string }
			n.fetchWithAppToken(2, "/v1/contracts/for-a-year", &policy)
			if policy.Status == "expired" {
				t.Errorf("every clock is right again, and a policy that has a year to run is %s", policy.Status)
			}
			if status := n.fetchWithAppToken(2, "/v1/questions/"+n.asked[0]+"/record", &struct{}{}); status != http.StatusOK {
				t.Errorf("the votes on a question that ended a minute ago, to be kept for 30 days: %d", status)
			}
			n.ask(1)
			n.agree(3)
			var q struct {
				AskedAt time.Time `json:"asked_at"`
			}
			if n.fetchWithAppToken(3, "/v1/questions/"+n.asked[1], &q); time.Until(q.AskedAt) > time.Minute {
				t.Errorf("a question asked at %s is sealed as asked at %s", time.Now().UTC().Format(time.DateTime), q.AskedAt.Format(time.DateTime))
			}
		})
	}
}

func TestTheHallCountsNoMoreForABlockThatCreepsThanItsVotersSawPass(t *testing.T) {
	if hall.CreepTime > order.CreepTime {
		t.Errorf("it counts %v for %v", hall.CreepTime, order.CreepTime)
	}
}
