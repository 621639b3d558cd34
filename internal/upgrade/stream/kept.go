package stream

import "github.com/tallyhall/tallyhall/internal/record"

// The latest released format differs from today's only in fields that have been added, which are tagged `since`. Its stream
// does not put the book in plain terms, where something could be left out. It has a [Head] with [KeptBooks], and then:
//
//	KeptRow       each
//	KeptPolicy    each
//	KeptQuestion  each, and those of one contract by position

// KeptBooks are all of the books but their rows.
type KeptBooks struct {
	Snapshot []byte
	Agreed   []uint64 // by validator: the votes that the month's timesheet takes from its standing, which is not kept
}

// A KeptRow is one on the shelf, of the books or of what a policy remembers.
type KeptRow struct{ Key, Value []byte }

// A KeptPolicy names one that has been loaded, for today's rules to look at.
type KeptPolicy struct{ ID string }

// A KeptQuestion is an open one, or a watch's check.
type KeptQuestion struct {
	ID     record.QuestionID
	State  []byte
	Record []byte // only if it was in memory, where its state is saved without that
	Seen   []byte // the articles that the seats of its present hearing have named, if it has one
}
