//go:build race

package store

// The race detector makes Pebble's iterators dozens of times slower. So under it the archive's tests take one in so many
// of their crashes and of the places that they read from. scripts/check also runs this package without it, with them all.
const thinning = 8
