//go:build !amd64

package sha

var hasInstructions bool

func compress(*state, []byte) { panic("sha: this processor has no instructions for it here") }
