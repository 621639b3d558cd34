package sim

import "github.com/tallyhall/tallyhall/internal/knob"

var kLeave, kDoor = knob.Get("leave", 0), knob.Get("door", maxLag)
