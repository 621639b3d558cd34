package sim

import (
	"github.com/tallyhall/tallyhall/internal/knob"
	"time"
)

var kPat = time.Duration(knob.Get("pat", 3000)) * time.Millisecond
var kFlood = knob.Get("flood", 1)
