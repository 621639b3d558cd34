package trial

import (
	"fmt"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/lab/skim"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/solo"
)

// A panel is made and billed in the terms of its seats.
type (
	Member  = solo.Member
	Price   = solo.Price
	Cost    = solo.Cost
	Reading = solo.Reading
)

// Money writes an amount with three figures or more, however small it is.
func Money(amount float64) string {
	places := 2
	for shown := amount; shown > 0 && shown < 1 && places < 12; shown *= 10 {
		places++
	}
	return strconv.FormatFloat(amount, 'f', places, 64)
}

// Stubs returns a panel of stub models, each with habits of its own.
func Stubs(size int) []Member {
	panel := make([]Member, size)
	for i := range panel {
		panel[i] = Member{Name: fmt.Sprint("stub", i+1), Model: skim.Model(i)}
	}
	return panel
}

const maxCopies = 100

// ParsePanel reads a list of models, each with a validator's settings, and
// perhaps a price and a number of copies.
func ParsePanel(source []byte) ([]Member, error) {
	var entries []struct {
		model.Config `yaml:",inline"`
		Price        Price
		Copies       int
	}
	if err := decodeStrictly(source, &entries); err != nil {
		return nil, err
	}
	var panel []Member
	for _, entry := range entries {
		client, err := model.New(entry.Config)
		if err != nil {
			return nil, err
		}
		for range min(max(1, entry.Copies), maxCopies) {
			panel = append(panel, Member{Name: fmt.Sprintf("%s#%d", entry.Name, len(panel)+1), Model: client, Price: entry.Price})
		}
	}
	return panel, nil
}
