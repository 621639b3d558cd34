package founding

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Settings returns those that a change can set, by name. Each is an *int or a *time.Duration.
func Settings(c *hall.Config) map[string]any {
	return map[string]any{
		"committee": &c.Committee, "appeal_window": &c.AppealWindow, "max_appeals": &c.MaxAppeals,
		"max_open": &c.MaxOpen, "patience": &c.Patience, "max_age": &c.MaxAge,
	}
}

func (c Change) set(config *hall.Config) (err error) {
	settings := Settings(config)
	for _, name := range slices.Sorted(maps.Keys(c.Set)) {
		switch setting := settings[name].(type) {
		case *int:
			*setting, err = strconv.Atoi(c.Set[name])
		case *time.Duration:
			*setting, err = time.ParseDuration(c.Set[name])
		default:
			return fmt.Errorf("%q is not a setting that can be changed; these are: %v", name, slices.Sorted(maps.Keys(settings)))
		}
		if err != nil {
			return fmt.Errorf("%s cannot be %q: a count is written like 7, and a time like 30s", name, c.Set[name])
		}
	}
	return nil
}

// Admin returns an application that may enrol others.
func Admin(name, key string) (record.Application, error) {
	public, err := hex.DecodeString(key)
	if err != nil {
		return record.Application{}, fmt.Errorf("the key of %q must be hexadecimal, as `tallyhall app keygen` prints it", name)
	}
	return record.Application{Name: name, Key: public, Allowance: 60, Admin: true}, nil
}

func (c Change) appoint(config *hall.Config) error {
	find := func(name string) int {
		return slices.IndexFunc(config.Applications, func(app record.Application) bool { return app.Name == name })
	}
	for _, name := range c.DropAdmins {
		i := find(name)
		if i < 0 {
			return fmt.Errorf("the network has no administrator named %q", name)
		}
		config.Applications = slices.Delete(config.Applications, i, i+1)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Admins)) {
		admin, err := Admin(name, c.Admins[name])
		if err != nil {
			return err
		} else if i := find(name); i >= 0 {
			config.Applications[i] = admin
		} else {
			config.Applications = append(config.Applications, admin)
		}
	}
	return nil
}
