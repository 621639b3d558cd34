//go:build !linux

package cluster

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a validator, since its parent stops it.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
