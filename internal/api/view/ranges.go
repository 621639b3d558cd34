package view

import (
	"bytes"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// awardRange is the award's name among the ranges. No field of an answer can have it.
const awardRange = "$award"

// rangesOf returns those of a round's numbers, and the least and the most that may be owed if they differ.
// A new item in a sealed result would keep earlier SDKs from verifying it.
func rangesOf(r *certificate.Round) []byte {
	least, most := r.Ruling.Award, r.Ruling.High
	if most <= least {
		return r.Ranges
	}
	ranges := fmt.Appendf(nil, `{%q:{`, awardRange)
	if most < contract.Unbounded {
		ranges = fmt.Appendf(ranges, `"max":%d,`, most)
	}
	ranges = fmt.Appendf(ranges, `"min":%d}`, least)
	if others, has := bytes.CutPrefix(r.Ranges, []byte(`{"`)); has {
		return fmt.Appendf(ranges, `,"%s`, others)
	}
	return append(ranges, '}')
}
