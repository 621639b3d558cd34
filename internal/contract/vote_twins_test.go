package contract

import (
	"fmt"
	"slices"
	"testing"
)

// A twin is never unpacked, so whatever passes for one must be a vote, and must come to just what the known one does.
func TestATwinIsAVoteWithTheSameRuling(t *testing.T) {
	c, report := nearSites()
	skip, sites, twins := Voice{Kind: Unheard, Cause: skipped}, len(c.VoteOf().Voices), 0
	voices := []Voice{skip, {}, {Kind: Unclear}, {Kind: Unheard}, {Without: LinkDown}, Saying(report(0, 55)), Saying(report(0, 47), report(2, 49))}
	tell := func(v Vote) string {
		patient, _ := c.RuleVote(v, nil, true)
		hasty, _ := c.RuleVote(v, nil, false)
		return fmt.Sprint(patient, hasty, c.VoteWork(v), v.Mixed(), v.Speaks(), v.KeepsText, v.Without())
	}
	for _, most := range voices {
		for _, other := range voices {
			for heard := range sites + 1 {
				packed := c.template.PackVote(Vote{Voices: append(slices.Repeat([]Voice{most}, heard), slices.Repeat([]Voice{other}, sites-heard)...)})
				known := must(c.template.UnpackVote(packed))
				for changed := range withOtherHeads(packed) {
					if !c.template.Twins(known, packed, changed) {
						continue
					}
					twins++
					if twin, err := c.template.UnpackVote(changed); err != nil || tell(twin) != tell(known) {
						t.Fatalf("%x passes for a twin of %x: %v", changed, packed, err)
					}
				}
			}
		}
	}
	if twins < 1<<sites {
		t.Errorf("only %d twins were found", twins)
	}
}

// withOtherHeads yields a vote with each value of its first byte, and of the two after that.
func withOtherHeads(packed []byte) func(func([]byte) bool) {
	return func(yield func([]byte) bool) {
		changed := slices.Clone(packed)
		for n := range 1<<16 + 1<<8 {
			copy(changed, packed)
			if n < 1<<16 {
				copy(changed[1:], []byte{byte(n), byte(n >> 8)})
			} else {
				changed[0] = byte(n)
			}
			if !yield(changed) {
				return
			}
		}
	}
}

func TestNoVoteHasATwinWhereOneSiteIsThePrimary(t *testing.T) {
	c, report := nearSites()
	said, skip := Saying(report(0, 55)), Voice{Kind: Unheard, Cause: skipped}
	first, second := Vote{Voices: []Voice{said, skip}}, Vote{Voices: []Voice{skip, said}}
	for _, primary := range []*program{nil, new(program)} {
		template := &Template{primary: primary}
		if got := template.Twins(first, c.template.PackVote(first), c.template.PackVote(second)); got != (primary == nil) {
			t.Errorf("with primary %v, it says %v", primary, got)
		}
	}
}
