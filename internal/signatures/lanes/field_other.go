//go:build !amd64

package lanes

// These say which of the package's functions this processor has the instructions for. No other may be called.
var CanDecompress, CanSum bool

const unavailable = "lanes: a caller must heed CanDecompress and CanSum"

func multiply(_, _, _ *element)            { panic(unavailable) }
func square(_, _ *element, _ int)          { panic(unavailable) }
func addAndSubtract(_, _, _, _ *element)   { panic(unavailable) }
func gather(_, _ *addend, _ *[width]int32) { panic(unavailable) }
