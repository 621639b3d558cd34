package judge_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// Whatever befalls its sites and its model, in whatever order, a judge that is
// left in peace ends every task just once, reports that it is well, and goes to sleep.
func TestEveryTaskEnds(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		template := pick("three", "five", "causes", "largest", "feeds", "one")
		s := newStage(string(must(os.ReadFile("testdata/"+template+".yaml"))), 1+random.IntN(8))
		var script []string
		do := func(line string) {
			verb, args, _ := datadriven.ParseLine(line)
			script = append(script, line)
			s.run(t, command{verb, args})
		}
		released := map[int]bool{}
		for range 60 {
			address, next := pick("a", "b", "c", "d")+pick("", "", "/news/x", "/news/y"), len(s.matters)+1
			switch random.IntN(10) {
			case 0, 1, 2:
				says := pick("53", "53", "(53 fog)", "31", "regatta", "down", "walled", "gibberish", "crash")
				do(fmt.Sprintf("page %s says=%s day=%s %s", address, says, pick("15", "16"), pick("", "", "", "cut", "wait=1h")))
			case 3:
				do(pick("web down", "web up", "web up", "model down", "model busy", "model up", "model up", "slip judgment", "slow "+address))
			case 4, 5:
				do(fmt.Sprintf("sit h%d app=%s %s", next, pick("x", "y"), pick("", "thrifty", "appeal", "ago=2s")))
			case 6:
				if template == "causes" && next > 1 {
					do(fmt.Sprintf("sit h%d after=h%d offered=(fog, stormy)", next, next-1))
				} else if next > 1 {
					released[next-1] = true
					do(fmt.Sprintf("release h%d", next-1))
				}
			default:
				do("advance " + pick("100ms", "500ms", "2s"))
			}
		}
		do("sites a=53 b=53 c=53 d=53")
		do("web up")
		do("model up")
		s.advance(3 * time.Minute)

		told := strings.ReplaceAll(s.out.String(), "is excused: the models or the sources were too slow", "")
		for h := 1; h <= len(s.matters); h++ {
			ends := strings.Count(told, fmt.Sprintf(" h%d commits", h)) + strings.Count(told, fmt.Sprintf(" h%d is excused", h))
			if ends > 1 || ends == 0 && !released[h] || !s.wakeAt.IsZero() || s.judge.Backlog() > 0 {
				t.Fatalf("seed %d: h%d ended %d times, and the judge wakes at %v:\njudge %s slots=%d\n%s\n----\n%.6000s", seed, h, ends, s.wakeAt, template, s.slots, strings.Join(script, "\n"), told)
			}
		}
	}
}
