package steering

import "github.com/tallyhall/tallyhall/internal/knob"

var (
	kQuiet = knob.Get("quiet", 0)
	kPress = knob.Get("press", 0)
	kFore  = knob.Get("fore", 0)

	kLean    = knob.Get("lean", 1)
	kOld     = knob.Get("old", 0)
	kOldAge  = knob.Get("oldage", 55)
	kSecond  = knob.Get("second", 0)
	kText    = knob.Get("text", 0)
	kYoung   = knob.Get("young", -1)
	kLeanPay = knob.Get("leanpay", 0)
)
