package liar

import "github.com/tallyhall/tallyhall/internal/hall"

// silent neither proposes nor votes. Its node still signs every seal, so the
// hall takes it for present, and waits out each of its deadlines.
func silent(*Liar) conduct {
	return conduct{take: func(hall.Duty) bool { return true }}
}
