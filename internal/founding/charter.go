package founding

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A Charter is a genesis without its seal: who founds a network, and under which rules.
type Charter struct {
	Version         int           `json:"version"`
	Name            string        `json:"name"`
	Time            time.Time     `json:"time"`
	Hall            hall.Config   `json:"hall"` // without members, which come from the cards
	Pace            time.Duration `json:"pace,omitempty"`
	CheckpointEvery time.Duration `json:"checkpoint_every"`
	Cards           []Card        `json:"cards"`
}

// Encode returns the charter's file. The same settings and cards, in whatever
// order, give the same bytes.
func (c Charter) Encode() ([]byte, error) {
	c.Version, c.Time, c.Hall.Members = cmp.Or(c.Version, home.Version), c.Time.UTC(), nil
	c.Cards = slices.SortedFunc(slices.Values(c.Cards), byName)
	c.Hall.Applications = slices.SortedFunc(slices.Values(c.Hall.Applications), func(a, b record.Application) int {
		return cmp.Compare(a.Name, b.Name)
	})
	if err := c.check(); err != nil {
		return nil, err
	}
	return json.MarshalIndent(c, "", "\t")
}

var errReformatted = errors.New("it has been edited or reformatted")

func parseCharter(file []byte) (c Charter, err error) {
	if err := cmp.Or(home.CheckVersion(file), strictjson.Unmarshal(file, &c)); err != nil {
		return c, err
	}
	// Or a key given twice could show a person one value, and the program another.
	if again, err := c.Encode(); err != nil || !bytes.Equal(again, file) {
		return c, cmp.Or(err, errReformatted)
	}
	return c, nil
}

func (c Charter) check() error {
	if !plainName.MatchString(c.Name) {
		return fmt.Errorf("%q cannot be a network's name: use up to 63 of a-z, 0-9, dots and dashes", c.Name)
	}
	if err := checkCards(c.Cards); err != nil {
		return err
	}
	_, _, err := c.genesis(seal.Group{Members: make([]seal.PublicKey, len(c.Cards))}, "").Encode()
	return err
}

func (c Charter) genesis(group seal.Group, minutes string) *home.Genesis {
	g := &home.Genesis{Version: c.Version, Name: c.Name, Minutes: minutes, Time: c.Time, Hall: c.Hall, Seal: group, Pace: c.Pace, CheckpointEvery: c.CheckpointEvery}
	for _, card := range c.Cards {
		g.Hall.Members, g.Validators = append(g.Hall.Members, card.Member), append(g.Validators, card.Validator)
	}
	return g
}
