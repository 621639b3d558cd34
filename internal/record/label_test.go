package record

import (
	"bytes"
	"strings"
	"testing"
)

func TestABindingHasItsLabelOnlyIfThereIsOne(t *testing.T) {
	plain := Binding{Template: "rain", Version: 2, MadeAt: 3, CoverFrom: 4}
	if !bytes.Equal(Encode(plain), Encode([]any{"rain", plain.Terms, 2, 3, 4})) {
		t.Errorf("with no label it is %x", Encode(plain))
	}
	for _, label := range []Label{"", "EUR", `{"broker":"{0042}"}`, `EUR{}`} {
		sent, got := Result{Bound: plain, Owner: "acme"}, Result{Bound: Binding{Label: "USD"}}
		sent.Bound.Label = label
		if err := Decode(Encode(sent), &got); err != nil || got.Bound != sent.Bound || got.Owner != "acme" {
			t.Errorf("%q came back as %+v: %v", label, got, err)
		}
		if !bytes.Equal(Encode(sent), must(encoder.Marshal(sent))) {
			t.Errorf("the library encodes %q otherwise", label)
		}
		if again, _, err := NewLabel(label.Parts()); again != label || err != nil {
			t.Errorf("the parts of %q make %q: %v", label, again, err)
		}
	}
}

func TestABadLabelNamesItsField(t *testing.T) {
	for _, c := range [][3]string{
		{"eur", "", "currency"}, {"EU{", "", "currency"}, {"EUR", "[1]", "metadata"}, {"", `"x"`, "metadata"},
		{"", `{"a":"` + strings.Repeat("x", MaxMetadata) + `"}`, "metadata"},
	} {
		if _, field, err := NewLabel(c[0], []byte(c[1])); err == nil || field != c[2] {
			t.Errorf("%.40q: the fault is in %q: %v", c, field, err)
		}
	}
}

func TestALabelKeepsAnAmpersandAsItWasTyped(t *testing.T) {
	if got, _, err := NewLabel("", []byte(`{"a":"B \u0026 C","b":"\\u0026"}`)); got != `{"a":"B & C","b":"\\u0026"}` {
		t.Errorf("it is %s: %v", got, err)
	}
}
