//go:build race

package hall_test

// slowdown is about how many times longer everything takes.
const slowdown = 10
