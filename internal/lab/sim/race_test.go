//go:build race && linux

package sim

const racing = true
