package accounts

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

const (
	maxKeepers = 16 // that an application may name
	// An application that names none gets one keeper for so many validators. More would each
	// have less to do, but every validator that holds a copy of a text stays in touch with them all.
	validatorsPerKeeper = 16
)

// Keepers returns the validators who keep the statements made on an application's contracts.
func (b *Books) Keepers(app string) record.Keepers {
	if a := b.Accounts[app]; a != nil {
		return a.Keepers
	}
	return record.Keepers{}
}

// KeepersAfter returns an application's keepers in an epoch that has so many numbers, given those that it had before.
// If it had none, it gives those of an application that names none.
func KeepersAfter(app string, before record.Keepers, numbers int, isMember func(record.Validator) bool) record.Keepers {
	after := record.Keepers{Divide: before.Divide || len(before.All) == 0}
	wanted := cmp.Or(len(before.All), record.UsualKeepers)
	if after.Divide {
		wanted = max(wanted, countMembers(numbers, isMember)/validatorsPerKeeper)
	}
	left := slices.DeleteFunc(slices.Clone(before.All), func(v record.Validator) bool { return !isMember(v) })
	after.All = withKeepers(app, left, wanted, numbers, isMember)
	return after
}

func countMembers(numbers int, isMember func(record.Validator) bool) (members int) {
	for v := range record.Validator(numbers) {
		if isMember(v) {
			members++
		}
	}
	return members
}

func (b *Books) keepersAfter(app string, before record.Keepers) record.Keepers {
	return KeepersAfter(app, before, b.settings.Members, b.isMember)
}

// loadKeepers takes over a list of earlier rules, which did not record who chose it. Any list but the one that the name picks counts as named.
func (b *Books) loadKeepers(app string, list []record.Validator) record.Keepers {
	picked := withKeepers(app, nil, record.UsualKeepers, b.settings.Members, b.isMember)
	return b.keepersAfter(app, record.Keepers{All: list, Divide: slices.Equal(list, picked)})
}

// withKeepers adds validators until there are n, from a place that the name picks.
func withKeepers(name string, keepers []record.Validator, n, numbers int, isMember func(record.Validator) bool) []record.Validator {
	digest := record.Hash("keepers", []byte(name))
	first := int(digest[0])<<8 | int(digest[1])
	for i := 0; i < numbers && len(keepers) < n; i++ {
		v := record.Validator((first + i) % numbers)
		if isMember(v) && !slices.Contains(keepers, v) {
			keepers = append(keepers, v)
		}
	}
	return keepers
}

func (b *Books) considerConfigure(v *requestState) (Action, *Refusal) {
	if refusal := cmp.Or(b.mayBuild(v.account), v.mayAddReader()); refusal != nil { // A keeper is sent the statements.
		return nil, refusal
	}
	var wanted record.Preferences
	if err := strictjson.Unmarshal(v.Body, &wanted); err != nil || len(wanted.Keepers) < 1 || len(wanted.Keepers) > maxKeepers {
		return Refuse(Invalid, "keepers", "list the numbers of 1 to %d validators", maxKeepers)
	}
	for i, keeper := range wanted.Keepers {
		if !b.isMember(keeper) || slices.Contains(wanted.Keepers[:i], keeper) {
			return Refuse(Invalid, "keepers", "%d is no validator's number, or is listed twice", keeper)
		}
	}
	return func() { v.account.Keepers = record.Keepers{All: wanted.Keepers} }, nil
}
