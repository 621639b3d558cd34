//go:build !linux

package heap

func prepare(_, _ int64) {}
