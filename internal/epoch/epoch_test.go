package epoch_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Keys are numbered. A founder's key has its own number.
func key(n int) ed25519.PrivateKey {
	seed := record.Hash("test", record.Number(n))
	return ed25519.NewKeyFromSeed(seed[:])
}

func validator(n int) epoch.Validator {
	return epoch.Validator{Key: key(n).Public().(ed25519.PublicKey)}
}

func add(e *epoch.Epoch, n int) {
	v := e.Add(hall.Member{}, validator(n))
	e.Seal.Members[v] = seal.Secret{31: 1}.Public()
}

func genesis(validators int) *epoch.Epoch {
	e := &epoch.Epoch{Version: epoch.Version, Hall: hall.DefaultConfig(nil), Digest: record.Digest{1}}
	for n := range validators {
		add(e, n)
	}
	return e
}

// signed returns the file of a draft, signed by these validators with the keys of their numbers.
func signed(draft *epoch.Epoch, signers ...int) []byte {
	d := draft.Document()
	for _, v := range signers {
		d.Signatures = append(d.Signatures, d.Sign(record.Validator(v), key(v)))
	}
	return d.Encode()
}

func expectRefusal(t *testing.T, e *epoch.Epoch, file []byte, want string) {
	t.Helper()
	if _, err := e.Next(file); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v; want an error with %q", err, want)
	}
}

func TestBothSetsMustSign(t *testing.T) {
	first := genesis(7)
	draft := first.Draft()
	add(draft, 7)
	add(draft, 8)
	draft.Remove(0)
	expectRefusal(t, first, signed(draft, 1, 2, 3, 4, 7, 8), "4 of the 7 old validators")
	expectRefusal(t, first, signed(draft, 1, 1, 1, 2, 3, 4, 7, 8), "4 of the 7 old validators")
	expectRefusal(t, first, signed(draft, 0, 1, 2, 3, 4, 5), "5 of the 8 new validators")

	file := signed(draft, 0, 1, 2, 3, 4, 7, 8)
	expectRefusal(t, first, bytes.Replace(file, []byte(`"committee":5`), []byte(`"committee":1`), 1), "0 of the 7 old")
	var respaced bytes.Buffer
	json.Indent(&respaced, file, "", "\t")
	chain, err := epoch.Chain{first}.Extend(respaced.Bytes())
	if err != nil || chain.Last().Size() != 8 || chain.Last().Has(0) {
		t.Fatalf("got %v", err)
	}
	expectRefusal(t, chain.Last(), file, "the network is in epoch 1")

	// One who has left has no more say, and its number stays empty.
	draft = chain.Last().Draft()
	expectRefusal(t, chain.Last(), signed(draft, 0, 1, 2, 3, 4, 5), "5 of the 8 old")
	draft.Hall.Members[0].Gone, draft.Validators[0] = false, validator(0)
	expectRefusal(t, chain.Last(), signed(draft, 0, 1, 2, 3, 4, 5, 6, 7, 8), "cannot be used again")
}

func TestReplacedKeysSignForTheirOwnSet(t *testing.T) {
	first := genesis(4)
	draft := first.Draft()
	draft.Validators[0] = validator(100)
	expectRefusal(t, first, signed(draft, 0, 1, 2), "2 of the 4 new")

	d := draft.Document()
	d.Signatures = []epoch.Signature{d.Sign(0, key(100)), d.Sign(1, key(1)), d.Sign(2, key(2))}
	expectRefusal(t, first, d.Encode(), "2 of the 4 old")
	d.Signatures = append(d.Signatures, d.Sign(0, key(0)))
	if _, err := first.Next(d.Encode()); err != nil {
		t.Error(err)
	}
}

func TestWhatNoSignaturesCanAllow(t *testing.T) {
	appoint := func(name string) func(*epoch.Epoch) {
		return func(e *epoch.Epoch) {
			e.Hall.Applications = []record.Application{{Name: name, Key: validator(9).Key, Admin: true}}
		}
	}
	for want, spoil := range map[string]func(*epoch.Epoch){
		"4 to 4096 validators, not 3": func(e *epoch.Epoch) { e.Remove(0); e.Remove(1) },
		"too many validators at once": func(e *epoch.Epoch) { e.Remove(0); e.Validators[1] = validator(100) },
		"5 keep their place": func(e *epoch.Epoch) {
			e.Add(hall.Member{}, validator(5))
			e.Add(hall.Member{}, validator(6))
			e.Add(hall.Member{}, validator(7))
		},
		"key of its own":        func(e *epoch.Epoch) { e.Add(hall.Member{}, validator(1)) },
		"key of validator 1 to": func(e *epoch.Epoch) { e.Remove(1); e.Add(hall.Member{}, validator(1)) },
		"cannot have keys":      func(e *epoch.Epoch) { e.Hall.Members[0].Gone = true },
		"as many validators":    func(e *epoch.Epoch) { e.Seal.Members = nil },
		"void every proof":      func(e *epoch.Epoch) { e.Seal.Key[0]++ },
		"at least one seat":     func(e *epoch.Epoch) { e.Hall.Committee = 0 },
		"of this network":       func(e *epoch.Epoch) { e.Previous = record.Digest{2}.String() },
		"is in epoch 0":         func(e *epoch.Epoch) { e.Number++ },
		`"ops/admin" cannot be`: appoint("ops/admin"),
		`"" cannot be`:          appoint(""),
	} {
		first := genesis(5)
		draft := first.Draft()
		spoil(draft)
		expectRefusal(t, first, signed(draft, 0, 1, 2, 3, 4, 5, 6, 7), want)
	}
}

// Or else anyone could stop a node by making up an upgrade.
func TestRulesAreUnknownOnlyIfTheValidatorsSignedThem(t *testing.T) {
	first := genesis(4)
	draft := first.Draft()
	draft.Version++
	if _, err := first.Next(signed(draft, 0, 1)); err == nil || errors.Is(err, epoch.ErrUnknownRules) {
		t.Errorf("a hoax gave %v", err)
	}
	if _, err := first.Next(signed(draft, 0, 1, 2)); !errors.Is(err, epoch.ErrUnknownRules) {
		t.Errorf("an upgrade gave %v", err)
	}
}

func TestTrimmingUndoesWhatARelayCanAdd(t *testing.T) {
	first := genesis(4)
	file := signed(first.Draft(), 0, 1, 2)
	replace := func(old, with string) []byte { return bytes.Replace(file, []byte(old), []byte(with), 1) }
	for name, padded := range map[string][]byte{
		"nothing":          file,
		"white space":      replace(`"number"`, "\n\t"+`"number"`),
		"a decoy":          replace(`{"epoch":`, `{"epoch":{"number":7},"EPOCH":`),
		"a long signature": replace(`"signatures":[`, `"signatures":[{"by":0,"signature":"`+strings.Repeat("A", 400)+`"},`),
		"a stranger":       signed(first.Draft(), 0, 1, 2, 4),
	} {
		if _, err := first.Next(padded); err != nil || !bytes.Equal(epoch.Trim(padded), file) {
			t.Errorf("with %s: got %s, %v", name, epoch.Trim(padded), err)
		}
	}
	if got := epoch.Trim(signed(first.Draft(), 0, 0, 0, 0, 1, 2)); !bytes.Equal(got, signed(first.Draft(), 0, 0, 1, 2)) {
		t.Errorf("with repeats: got %s", got)
	}
}

func TestADocumentOfFourHundredFitsTheLogManyTimesOver(t *testing.T) {
	draft, all := genesis(400).Draft(), make([]int, 400)
	for v := range all {
		all[v], draft.Validators[v].Name, draft.Validators[v].Addr = v, "a-validator", "a-validator.example.org:7000"
	}
	if size := len(signed(draft, all...)); size > epoch.MaxDocument/5 {
		t.Errorf("it has %d bytes", size)
	}
}

func FuzzNext(f *testing.F) {
	first := genesis(4)
	good := first.Draft()
	f.Add(signed(good, 0, 1, 2))
	f.Add([]byte(`{"epoch":{"version":2,"number":1,"validators":[{"key":"AA=="}]},"signatures":[{"by":9}]}`))
	f.Fuzz(func(t *testing.T, file []byte) {
		if next, err := first.Next(file); err == nil && next.Digest != good.Document().Digest() {
			t.Fatal("it took an epoch that nobody signed")
		}
	})
}
