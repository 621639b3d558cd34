package judge

import "github.com/tallyhall/tallyhall/internal/knob"

var (
	kLeader = knob.Get("leader", 0)
	kRacers = knob.Get("racers", 2)
	kHedge = knob.Get("hedge", 150)
	kWideHedge = knob.Get("widehedge", 150)
	kHead = knob.Get("head", 0)
	kCrowd = knob.Get("crowd", 9)
	kRoomy = knob.Get("roomy", 1)
	kRaceAppeal = knob.Get("raceappeal", 0)
)
