package cluster

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a validator, since its parent
// stops it, and makes sure that it does not outlive a parent that is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
