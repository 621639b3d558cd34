package accounts

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

const (
	accountBytes = 1 << 10 // what an administrator is charged for each that it enrols
	nameRule     = "use up to 128 letters, digits, dots, dashes and underscores"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// CheckName refuses a name that no application may have. The books build others from it, with marks that it must lack.
func CheckName(app string) error {
	if !validName.MatchString(app) {
		return fmt.Errorf("%q cannot be an application's name: %s", app, nameRule)
	}
	return nil
}

// An account is an application, its keys, and what it has used.
type account struct {
	record.Application // as it was enrolled
	usage
	budget
	Unsettled bool // it is in [state.Unsettled]
	Waste     waste
	Keys      []record.Key // oldest first
	Keepers   record.Keepers
	Dropped   bool // by a change of settings
}

// Application returns an enrolled application, as it was enrolled. [Books.Keys] has its keys now.
func (b *Books) Application(name string) (record.Application, bool) {
	if a := b.Accounts[name]; a != nil && !a.Dropped {
		return a.Application, true
	}
	return record.Application{}, false
}

func dropped(app string) *Refusal {
	return refusal(Forbidden, "application", "the validators have dropped %q from the network", app)
}

// Applications lists the name of every application that was ever enrolled, in order.
func (b *Books) Applications() []string { return slices.Sorted(maps.Keys(b.Accounts)) }

func (b *Books) considerEnrol(v *requestState) (Action, *Refusal) {
	var app record.Application
	if !v.account.Admin {
		return Refuse(Forbidden, "application", "only an administrator may enrol others")
	} else if !lasting(v.key) {
		return Refuse(Forbidden, "key", "it cannot enrol an application, whose key would have more scopes or a longer life than its own")
	}
	switch err := strictjson.Unmarshal(v.Body, &app); {
	case err != nil:
		return refuseForGood(Invalid, "body", "send a JSON object with a name, a key and an allowance")
	case !validName.MatchString(app.Name):
		return refuseForGood(Invalid, "name", nameRule)
	case !record.SoundKey(app.Key):
		return refuseForGood(Invalid, "key", "send the %d bytes of an Ed25519 public key, in base64", ed25519.PublicKeySize)
	}
	if earlier := b.Accounts[app.Name]; earlier != nil {
		if !earlier.Dropped && earlier.Key.Equal(app.Key) && earlier.Allowance == app.Allowance && earlier.Admin == app.Admin {
			return nil, nil
		}
		return Refuse(Conflict, "name", "another application is named %q; choose a new name", app.Name)
	}
	if refusal := b.mayBuild(v.account); refusal != nil {
		return nil, refusal
	}
	if v.account.Kept+accountBytes > maxKept {
		return nil, hoarding
	}
	v.work += 10 * signatureWork
	return func() {
		v.account.Kept += accountBytes
		b.enrol(app)
	}, nil
}

// enrol opens an account, or brings one in line with the settings. If those give
// it a new key, all its others go: that is how a stolen application is recovered.
func (b *Books) enrol(app record.Application) {
	a := b.Accounts[app.Name]
	if a == nil {
		a = &account{Keepers: b.keepersAfter(app.Name, record.Keepers{})}
		b.Accounts[app.Name] = a
	}
	if a.Keys == nil || !bytes.Equal(a.Key, app.Key) {
		a.Keys = []record.Key{{Public: app.Key, Scopes: record.AllScopes}}
	}
	a.Application, a.Dropped = app, false
}

// reenrol applies the differences between two lists of applications. One that is
// dropped keeps its name and its contracts, and can ask for nothing more.
//
// An administrator's key may be revoked because it was stolen, and a thief would
// have enrolled others. So only those on the new list are administrators then.
func (b *Books) reenrol(old []record.Application) {
	revoked := false
	for _, app := range b.settings.Applications {
		a := b.Accounts[app.Name]
		if a != nil && !slices.ContainsFunc(old, func(was record.Application) bool { return was.Name == app.Name }) {
			// Its present keys do not tell whether it was robbed: a thief who reads the change can make the one named the only one.
			revoked = revoked || a.Admin && !a.Dropped
			a.Keys = nil // It is appointed with the key that the validators name, and no other.
		}
	}
	for _, was := range old {
		b.Accounts[was.Name].Dropped = true
		revoked = revoked || was.Admin && !slices.ContainsFunc(b.settings.Applications, func(app record.Application) bool {
			return app.Admin && app.Name == was.Name && app.Key.Equal(was.Key)
		})
	}
	for name, a := range b.Accounts {
		a.Admin = a.Admin && !revoked
		a.Keepers = b.keepersAfter(name, a.Keepers)
	}
	for _, app := range b.settings.Applications {
		isSetAnew := slices.ContainsFunc(old, func(was record.Application) bool { return was.Name == app.Name && was.Allowance != app.Allowance })
		if a := b.Accounts[app.Name]; a != nil && !isSetAnew {
			app.Allowance = max(app.Allowance, a.Allowance) // To appoint it takes none of its appeals away.
		}
		b.enrol(app)
	}
}
