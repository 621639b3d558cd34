package strictjson

import (
	"encoding/json"
	"strings"
	"testing"
)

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
		var settings struct {
			Slots int `json:"slots"`
		}
		if err := Unmarshal([]byte(text), &settings); (err == nil) != sound {
			t.Errorf("%q: %v", text, err)
		}
	}
}

type keyed struct {
	Key string `json:"key"`
}

type body struct {
	keyed
	Sources []string         `json:"sources"`
	Rows    []*keyed         `json:"rows"`
	ByName  map[string]keyed `json:"by_name"`
	Raw     json.RawMessage  `json:"raw"`
	Bare    int
}

func nested(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func TestADocumentHasOneMeaning(t *testing.T) {
	for text, fault := range map[string]string{
		`{"key":"a","s\u006furces":["\ud83d\ude00"],"rows":[{"key":"a"},null,{"key":"b"}],"Bare":1}`: "",
		`{"by_name":{"a":{},"A":{}},"raw":{"a":1,"A":2,"b":{"a":"1e999 [[ \" \\"}}}`:                 "",
		`{"raw":[-0,9.9E+307,5e-324,123456789012345678901234567890,0.1e0000001]}`:                    "",
		`{"raw":` + nested(MaxDepth-1) + `}`:                                                         "",

		`{"key":"a","key":"b"}`:                    `"key" is given twice`,
		`{"key":"a","\u006bey":null}`:              `"key" is given twice`,
		`{"raw":[{"a":{"😀":1,"\ud83d\ude00":2}}]}`: `"😀" is given twice`,
		`{"sources":[],"Sources":[]}`:              `write "sources"`,
		`{"\u017fources":[]}`:                      `write "sources"`,
		`{"\u212aey":""}`:                          `write "key"`,
		`{"rows":[{"KEY":""}]}`:                    `write "key"`,
		`{"by_name":{"a":{"Key":""}}}`:             `write "key"`,
		`{"bare":1}`:                               `write "Bare"`,
		`{"raw":"\ud800"}`:                         "surrogate",
		`{"raw":{"\udc00\ud800":1}}`:               "surrogate",
		"{\"raw\":\"\xff\"}":                       "UTF-8",
		"{\"raw\":\"\xed\xa0\x80\"}":               "UTF-8",
		`{"raw":[1e999]}`:                          "out of range",
		`{"raw":-10E+307}`:                         "out of range",
		`{"raw":1e-999}`:                           "out of range",
		`{"raw":1e18446744073709551617}`:           "out of range",
		`{"raw":` + strings.Repeat("9", 309) + `}`: "out of range",
		`{"raw":` + nested(MaxDepth) + `}`:         "nest",
	} {
		err := Unmarshal([]byte(text), new(body))
		if (err == nil) != (fault == "") || err != nil && !strings.Contains(err.Error(), fault) {
			t.Errorf("%.80s: got %v, want %q", text, err, fault)
		}
	}
}

func TestAReplyMayKeepWhatEarlierRulesTook(t *testing.T) {
	if err := UnmarshalPlain([]byte(`{"raw":{"a":1e999,"a":["\ud800",`+nested(3000)+`]}}`), new(body)); err != nil {
		t.Error(err)
	}
	for _, text := range []string{`{"raw":1,"raw":2}`, `{"Raw":1}`, `{"cooked":1}`, `{"by_name":{"a":{},"a":{}}}`} {
		if UnmarshalPlain([]byte(text), new(body)) == nil {
			t.Errorf("%s is read", text)
		}
	}
}

// Every claim's args and metadata pass Check, at every node.
func BenchmarkBudgetCheck(b *testing.B) {
	for name, text := range map[string]string{
		"empty":        `{}`,
		"claim":        `{"incident":"storm-2027-01","@edition":2,"hours":53.5}`,
		"slow numbers": `{"a":[` + strings.Repeat("5e-324,", 1100) + `0]}`,
	} {
		b.Run(name, func(b *testing.B) {
			data := []byte(text)
			if allocations := testing.AllocsPerRun(100, func() { _ = Check(data) }); allocations > 0 {
				b.Errorf("it allocates %v times", allocations)
			}
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				if err := Check(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
