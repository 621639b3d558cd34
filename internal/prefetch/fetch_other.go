//go:build !amd64

package prefetch

import "unsafe"

func fetch(from unsafe.Pointer, size uintptr) { read(from, size) }
