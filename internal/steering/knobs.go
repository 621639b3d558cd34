package steering

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/knob"
)

func ms(name string, d int) Clock { return Clock(knob.Get(name, d)) * time.Millisecond }

var (
	kBusy, kCold                         = int64(knob.Get("busy", 1000)), int64(knob.Get("cold", 1000))
	kPress, kGrace, kHold, kLag, kLeeway = ms("press", 0), ms("grace", 750), ms("hold", 0), ms("lag", 3000), ms("leeway", 2000)
	kEarly, kNoPress, kFrugal, kPrompt   = knob.Get("early", 0), knob.Get("nopress", 0), int64(knob.Get("frugal", 60)), knob.Get("prompt", 3)
	kSpare, kSlack, kBlocks, kMore       = knob.Get("pspare", 0), knob.Get("slack", 1), uint64(knob.Get("blocks", 2)), knob.Get("more", 0)
)
