//go:build !linux

package order

// onDisk takes the operator's word. Other systems have disks in memory that look like any disk.
func onDisk(string) bool { return false }
