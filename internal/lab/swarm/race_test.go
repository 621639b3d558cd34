//go:build race

package swarm

const racing = true
