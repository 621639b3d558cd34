package steering

import "github.com/tallyhall/tallyhall/internal/knob"

var (
	kFrugal = knob.Get("frugal", 60)
	kPutOff = knob.Get("putoff", 1)
	kLag = knob.Get("lag", 3000)
	kGrace = knob.Get("grace", 750)
	kPressed = knob.Get("pressed", 0)
	kQuietPay = knob.Get("quietpay", 0)
	kTopUp = knob.Get("topup", 0)
	kSlack = knob.Get("slack", 0)
	kTextSpare = knob.Get("textspare", 0)
	kLate = knob.Get("late", 0)
	kEarly = knob.Get("early", 0)
	kFollow = knob.Get("follow", 0)
	kOver = knob.Get("over", 0)
	kLeanDue = knob.Get("leandue", 100)
	kStory = knob.Get("story", 0)
	kBusy = knob.Get("busy", 4)
)
