//go:build !linux || race

package heap

func useHugePages(int64) {}
