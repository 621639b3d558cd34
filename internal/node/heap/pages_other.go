//go:build !linux

package heap

import "context"

func prepare(_, _ int64) {}

func keepHuge(context.Context) {}

func calmMonitor() {}
