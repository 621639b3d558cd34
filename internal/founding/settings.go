package founding

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Settings returns a pointer to each setting that a change can set: every number,
// duration and switch in c. One inside a group is named like steering.step.
func Settings(c *hall.Config) map[string]any {
	settings := map[string]any{}
	collect(settings, "", reflect.ValueOf(c).Elem())
	return settings
}

func collect(settings map[string]any, prefix string, group reflect.Value) {
	for field, value := range group.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Anonymous && name == "" && value.Kind() == reflect.Struct:
			collect(settings, prefix, value)
		case name == "" || name == "-":
		case value.Kind() == reflect.Struct:
			collect(settings, prefix+name+".", value)
		case value.CanInt(), value.CanUint(), value.CanFloat(), value.Kind() == reflect.Bool:
			settings[prefix+name] = value.Addr().Interface()
		}
	}
}

// Set gives settings new values, as an operator would write them.
func Set(config *hall.Config, values map[string]string) (err error) {
	settings := Settings(config)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch setting := settings[name].(type) {
		case nil:
			return fmt.Errorf("%q is not a setting that can be changed; these are: %v", name, slices.Sorted(maps.Keys(settings)))
		case *time.Duration:
			*setting, err = time.ParseDuration(values[name])
		default:
			err = json.Unmarshal([]byte(values[name]), setting)
		}
		if err != nil {
			return fmt.Errorf("%s cannot be %q: a count is written like 7, a share like 0.25, a time like 30s, and a switch as true or false", name, values[name])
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
		if _, again := c.Admins[name]; again {
			return fmt.Errorf("%q cannot be dropped and appointed at once; to revoke its keys, only name a new one", name)
		}
		config.Applications = slices.Delete(config.Applications, i, i+1)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Admins)) {
		admin, err := Admin(name, c.Admins[name])
		if err != nil {
			return err
		} else if i := find(name); i >= 0 && config.Applications[i].Key.Equal(admin.Key) {
			return fmt.Errorf("%q was appointed with that very key, so the keys that it has added since would stay; name a new one", name)
		} else if i >= 0 {
			config.Applications[i] = admin
		} else {
			config.Applications = append(config.Applications, admin)
		}
	}
	return nil
}
