package judge_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// earlyReadings floods an appeal of a new question every 200 ms for 20 s, and counts those on which the judge begins.
func earlyReadings(t *testing.T, isFiled func(appeal int) bool) (begun int) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 64)
	for i := 1; i <= 100; i++ {
		appeal := fmt.Sprintf("h%d appeal question=%d place=p%d", i, i, i)
		s.out.Reset()
		s.play(t, "foresee "+appeal, "advance 100ms")
		if strings.Contains(s.out.String(), fmt.Sprintf("a/p%d ", i)) {
			begun++
		}
		if isFiled(i) {
			s.play(t, "sit "+appeal)
		}
		s.play(t, "advance 100ms")
	}
	return begun
}

func TestAppealsThatAreNeverFiledSoonGetNoEarlyReading(t *testing.T) {
	if begun := earlyReadings(t, func(int) bool { return false }); begun > 10 {
		t.Errorf("the judge began on %d of 100 appeals that never came", begun)
	}
	if begun := earlyReadings(t, func(appeal int) bool { return appeal%10 != 0 }); begun != 100 {
		t.Errorf("where one appeal in ten is late, the judge began on only %d of 100", begun)
	}
}

// A flooded appeal can reach a node that has just started before its first block does.
func TestASeatCanBeForeseenBeforeTheFirstBlock(t *testing.T) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 64)
	s.play(t, "foresee h1 appeal")
	s.judge.OnForeseen(s.now(), s.foreseen)
	if len(s.judge.Ready().Fetches) == 0 {
		t.Fatal("the judge fetches nothing ahead")
	}

	// Those fetches began before the call, so the real seat makes its own.
	s.play(t, "sit h1 appeal")
	s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
	if len(s.judge.Ready().Fetches) == 0 {
		t.Error("the seat relies on pages that were fetched before it was called")
	}
}
