//go:build !race

package hall_test

const slowdown = 1
