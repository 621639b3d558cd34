//go:build !race && linux

package sim

const racing = false
