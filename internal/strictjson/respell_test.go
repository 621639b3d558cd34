package strictjson

import "testing"

func TestWhatEarlierRulesTookIsRespelled(t *testing.T) {
	for old, want := range map[string]string{
		`{"b": 1.50, "a": "\u00e9"}`:               `{"b": 1.50, "a": "\u00e9"}`,
		`{"a":"<\ud83c","b":12345678901234567890}`: "{\"a\":\"<\ufffd\",\"b\":12345678901234567890}",
		`{"a":1,"a":[1e-999]}`:                     `{"a":[0]}`,
		`{"a":1e999}`:                              ``,
		``:                                         ``,
	} {
		if got := Respell([]byte(old)); string(got) != want {
			t.Errorf("%s: got %s, want %s", old, got, want)
		}
	}
}
