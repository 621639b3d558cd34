// Package errand makes short jobs cheaper, such as the hundreds of fetches and model calls that a validator makes each second.
package errand

import "runtime"

// GrowStack gives a new goroutine the stack that an errand needs. Left to itself it would double several times, each time
// deep in some call, with every frame to be found and moved.
func GrowStack() { reserve(false) }

//go:noinline
func reserve(use bool) {
	if use { // The frame is sized for this, and spared its clearing.
		var room [12 << 10]byte
		runtime.KeepAlive(&room)
	}
}
