package strictjson

import "testing"

func TestNothingGoesUnread(t *testing.T) {
	for text, sound := range map[string]bool{
		"{\"slots\": 1}\n":          true,
		`{"slot": 1}`:               false,
		`{"slots": 1} {"slots": 2}`: false,
		`{"slots": 1}}`:             false,
		`{"slots": 1},`:             false,
		`{"slots": 1} "`:            false,
		``:                          false,
	} {
		var settings struct{ Slots int }
		if err := Unmarshal([]byte(text), &settings); (err == nil) != sound {
			t.Errorf("%q: %v", text, err)
		}
	}
}
