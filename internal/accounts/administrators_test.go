package accounts_test

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func enrollingBy(s *stage, admin, signer, name string, alsoAdmin bool) record.Request {
	body := must(json.Marshal(record.Application{Name: name, Key: publicOf(name), Allowance: 1, Admin: alsoAdmin}))
	return s.requestBy(admin, signer, record.Enrol, "", string(body))
}

// appoint begins the epoch of `change propose --admin NAME=KEY`, or with no key that of `--drop-admin NAME`.
func appoint(s *stage, name, key string) {
	s.settings.Applications = slices.DeleteFunc(slices.Clone(s.settings.Applications), func(a record.Application) bool { return a.Name == name })
	if key != "" {
		s.settings.Applications = append(s.settings.Applications, record.Application{Name: name, Key: publicOf(key), Allowance: 60, Admin: true})
	}
	s.books.Adopt(s.settings)
}

func takenLater(s *stage, r record.Request) bool {
	s.pass(day)
	return s.carry(0, r)[0].Refusal == nil
}

// docs/OPERATING.md: "For an administrator's key, use --admin APP=KEY or --drop-admin APP. A thief may have enrolled
// more administrators, so either deposes all that were enrolled and not appointed by the validators."
func TestANewKeyForAnAdministratorDeposesTheThiefs(t *testing.T) {
	for _, robbed := range []string{"insurer", "deputy"} { // The first, whom the validators appointed, is the control.
		t.Run(robbed, func(t *testing.T) {
			s := newStage(t)
			s.want(taken, enrollingBy(s, "insurer", "insurer", "deputy", true))
			s.want(taken, enrollingBy(s, robbed, robbed, "backdoor", true)) // by the thief
			appoint(s, robbed, "fresh")
			if takenLater(s, enrollingBy(s, "backdoor", "backdoor", "another", true)) {
				t.Error("after the change, the thief's administrator still enrols administrators")
			}
		})
	}
}

// The operators are told that the change would "let the key K, and no other, act as the application".
func TestAnAdministratorThatIsAppointedAgainHasOnlyTheKeyNamed(t *testing.T) {
	for _, key := range []string{"fresh", "insurer"} { // The first is the control.
		t.Run(key, func(t *testing.T) {
			s := newStage(t)
			s.want(taken, s.addingKey("insurer", "laptop", record.AllScopes, 0))
			s.want(taken, s.revoking("laptop", "insurer")) // A thief has the laptop. The first key has never left its safe.
			appoint(s, "insurer", "")
			appoint(s, "insurer", key)
			if takenLater(s, enrollingBy(s, "insurer", "laptop", "backdoor", true)) {
				t.Error("the key that --drop-admin revoked enrols administrators again")
			}
			if !takenLater(s, enrollingBy(s, "insurer", key, "customer", false)) {
				t.Error("the key that the validators appointed is refused")
			}
		})
	}
}

// The new key is in the change's folder for all to read. Before the epoch begins, the thief makes it the only one.
func TestAThiefCannotForestallTheNewKeyOfAnAdministrator(t *testing.T) {
	s := newStage(t)
	s.want(taken, enrollingBy(s, "insurer", "insurer", "deputy", true))
	s.want(taken, enrollingBy(s, "deputy", "deputy", "backdoor", true))
	fresh := record.Key{Public: publicOf("fresh"), Scopes: record.AllScopes}
	s.want(taken, s.requestBy("deputy", "deputy", record.AddKey, "", string(must(json.Marshal(fresh)))))
	s.want(taken, s.requestBy("deputy", "deputy", record.RevokeKey, hex.EncodeToString(publicOf("deputy")), ""))
	appoint(s, "deputy", "fresh")
	if takenLater(s, enrollingBy(s, "backdoor", "backdoor", "another", true)) {
		t.Error("after the change, the thief's administrator still enrols administrators")
	}
}

// The key of the enrolment has never left its safe, so the validators name that. The thief first gives up the one that it stole.
func TestAThiefCannotForestallAnAppointmentByRevokingItself(t *testing.T) {
	s := newStage(t)
	s.want(taken, enrollingBy(s, "insurer", "insurer", "deputy", true))
	laptop := record.Key{Public: publicOf("laptop"), Scopes: record.AllScopes}
	s.want(taken, s.requestBy("deputy", "deputy", record.AddKey, "", string(must(json.Marshal(laptop)))))
	s.want(taken, enrollingBy(s, "deputy", "laptop", "backdoor", true))
	s.want(taken, s.requestBy("deputy", "laptop", record.RevokeKey, hex.EncodeToString(publicOf("laptop")), ""))
	appoint(s, "deputy", "deputy")
	if takenLater(s, enrollingBy(s, "backdoor", "backdoor", "another", true)) {
		t.Error("after the change, the thief's administrator still enrols administrators")
	}
}
