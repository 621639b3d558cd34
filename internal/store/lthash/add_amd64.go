package lthash

import "golang.org/x/sys/cpu"

func (s *Sum) add(member *[32]byte, times int) {
	if cpu.X86.HasAES {
		addWithAESNI(s, member, times)
	} else {
		s.addPortably(*member, times)
	}
}

// addWithAESNI is [Sum.addPortably] in a quarter of the time, and with no allocation.
//
//go:noescape
func addWithAESNI(sum *Sum, member *[32]byte, times int)
