//go:build !race

package virtual

const racing = false

func spareTheRaceDetector() (done func()) { return func() {} }
