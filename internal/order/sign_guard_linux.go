package order

import "syscall"

// onDisk reports whether a directory cannot be shown to be in memory.
func onDisk(dir string) bool {
	const tmpfs, ramfs = 0x01021994, 0x858458f6
	var system syscall.Statfs_t
	return syscall.Statfs(dir, &system) != nil || uint32(system.Type) != tmpfs && uint32(system.Type) != ramfs
}
