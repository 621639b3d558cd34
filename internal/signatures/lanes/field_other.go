//go:build !amd64

package lanes

// Available reports whether this processor has the instructions. Nothing else here may be called without them.
const Available = false

const unavailable = "lanes: a caller must heed Available"

func multiply(_, _, _ *element)            { panic(unavailable) }
func square(_, _ *element, _ int)          { panic(unavailable) }
func addAndSubtract(_, _, _, _ *element)   { panic(unavailable) }
func gather(_, _ *addend, _ *[width]int32) { panic(unavailable) }
