//go:build !amd64

package lanes

// Available and Wide report which instructions the processor has. Nothing else here may be called unless they are available.
var Available, Wide bool

const unavailable = "lanes: a caller must heed Available"

func multiply(_, _, _ *element)          { panic(unavailable) }
func square(_, _ *element, _ int)        { panic(unavailable) }
func addAndSubtract(_, _, _, _ *element) { panic(unavailable) }
