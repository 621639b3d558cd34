package lanes

import "golang.org/x/sys/cpu"

// Available reports whether this processor has the instructions. Nothing else here may be called without them.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// In each of these, a result may be in the place of an operand.

//go:noescape
func multiply(product, a, b *element)

// square squares a at least once.
//
//go:noescape
func square(power, a *element, times int)

//go:noescape
func addAndSubtract(sum, difference, a, b *element)

// gather fills each lane of picked from the addend whose first limb is so many words after that of table.
//
//go:noescape
func gather(picked, table *addend, words *[width]int32)
