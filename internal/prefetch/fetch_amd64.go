package prefetch

import "unsafe"

//go:noescape
func fetch(from unsafe.Pointer, size uintptr)
