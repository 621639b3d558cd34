//go:build !amd64

package lthash

func (s *Sum) add(member *[32]byte, times int) { s.addPortably(*member, times) }
