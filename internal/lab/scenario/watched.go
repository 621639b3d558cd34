package scenario

import (
	"slices"
	"time"
)

// A Catastrophe is news that watched policies must notice, with nobody asking.
type Catastrophe struct {
	At           time.Duration `yaml:"at"`
	Places       int           `yaml:"places" is:"positive"`
	Policies     int           `yaml:"policies" is:"positive"`
	CorrectAfter time.Duration `yaml:"correct_after"` // 0: never
	Payable      float64       `yaml:"payable" is:"share"`
}

var defaultCatastrophe = Catastrophe{At: 60 * time.Second, Places: 200, Policies: 300_000, Payable: 0.84}

// A Book is a number of policies, and of the places that they cover.
type Book struct{ Policies, Places int }

// Striking returns the catastrophes that come before the arrivals stop. A later one never happens.
func (s *Scenario) Striking() []Catastrophe {
	return slices.DeleteFunc(slices.Clone(s.Catastrophes), func(c Catastrophe) bool { return c.At >= s.Duration })
}

// Books divides the policies into those that the load asks on, of which there is always one, and the watched ones that
// nothing strikes. Catastrophes take theirs from the watched, and any that are lacking there come on top.
func (s *Scenario) Books() (asked, quiet Book) {
	p := &s.Policies
	quiet = Book{portion(p.Count, p.Watched), portion(p.Places, p.Watched)}
	asked = Book{max(1, p.Count-quiet.Policies), max(1, p.Places-quiet.Places)}
	for _, c := range s.Striking() {
		quiet = Book{max(0, quiet.Policies-c.Policies), max(1, quiet.Places-c.Places)}
	}
	return asked, Book{quiet.Policies, min(quiet.Places, quiet.Policies)}
}
