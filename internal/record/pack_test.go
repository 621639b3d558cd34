package record

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

// usualBatch is what one of 400 validators says in a fifth of a second at the peak.
func usualBatch() *Batch {
	b := &Batch{From: 300, Height: 5000, Records: Records{
		Requests: []Request{signedRequest()},
		Shares:   []Share{{Height: 5000, Signature: make([]byte, 48)}},
	}}
	for i := range HearingID(20) {
		b.Commits = append(b.Commits, CommitTo(Voter{Hearing: 490_000 + 400*i}, Vote{0, 1, 53}, Salt{byte(i)}))
		b.Reveals = append(b.Reveals, Reveal{Hearing: 480_000 + 400*i, Salt: Salt{byte(i)}})
	}
	b.Reveals[2].Explanation = &Explanation{
		Wording:  []byte(`[false,0,"No closure was ordered."]`),
		Evidence: []Evidence{{Source: 1, ReadAt: 18e11, Passage: "the port stayed open"}, {Source: 2, ReadAt: 18e11 + 150, Passage: "no closure was ordered"}},
	}
	return b
}

func TestABatchComesBackAsItWasAndSharesNoBytes(t *testing.T) {
	odd := usualBatch()
	odd.From, odd.Height = math.MaxUint16, math.MaxUint64
	odd.Commits[0].Hearing, odd.Commits[19].Hearing = 0, math.MaxUint64
	odd.Commits[1].Hidden, odd.Commits[2].Hidden, odd.Commits[3].Hidden = []byte{1}, make([]byte, 19), make([]byte, leastHidden+3*hiddenStep)
	odd.Commits[4].Articles, odd.Commits[5].Hint, odd.Commits[6].Hint = []byte{1, 2}, &Hint{Pays: true}, &Hint{Text: []byte(`"fog"`)}
	odd.Reveals[1].Read, odd.Reveals[3].Tokens = math.MaxUint16, Tokens{Input: roughCount(255), Output: 1}
	odd.Requests = append(odd.Requests, signedRequest(), signedRequest(), signedRequest())
	odd.Requests[1].Kind, odd.Requests[1].Overturns, odd.Requests[1].Came, odd.Requests[1].ByNode = Appeal, math.MaxUint64, 1, true
	odd.Requests[2].Kind, odd.Requests[2].Until, odd.Requests[3].App = 0, -1, "other"
	odd.Reveals[2].Explanation.Evidence[0].ReadAt = math.MinInt64
	odd.Requests[0].Metadata, odd.Requests[0].Links, odd.Requests[0].Text = []byte("{}"), []string{"http://a.example", "http://b.example"}, make([]byte, 32)
	odd.Reveals[7].Explanation = &Explanation{}
	for _, b := range []*Batch{{}, fullBatch(), usualBatch(), odd} {
		packed := b.pack(nil)
		got := unpack(packed)
		if clear(packed); !reflect.DeepEqual(got, b) {
			t.Errorf("%+v came back as %+v", b, got)
		}
	}
}

func TestVotesComeBackByHearingAndOtherwiseInOrder(t *testing.T) {
	reveals := []Reveal{{Hearing: 9, Salt: Salt{1}}, {Hearing: 4, Salt: Salt{2}}, {Hearing: 9, Salt: Salt{0}}}
	want := []Reveal{reveals[1], reveals[0], reveals[2]}
	if got := unpack((&Batch{Records: Records{Reveals: reveals}}).pack(nil)).Reveals; !slices.Equal(got, want) || reveals[0] != want[1] {
		t.Errorf("got %v, and the batch has %v", got, reveals)
	}
}

// withPassages returns a batch that has these texts, and only one reveal besides.
func withPassages(texts ...string) *Batch {
	e := new(Explanation)
	for _, text := range texts {
		e.Evidence = append(e.Evidence, Evidence{Passage: text})
	}
	return &Batch{Records: Records{Reveals: []Reveal{{Explanation: e}}}}
}

func TestAnyTextsComeBack(t *testing.T) {
	random := known.Random(t)
	pieces := []string{"\x00", "\x01", "e", " ", "the port was closed", "港は閉鎖された", "aaaaaaaaaaaaaaaaaaaaaaaaaaa", "Q?", "\xff"}
	for range 300 {
		texts := make([]string, random.IntN(200))
		for i := range texts {
			for range random.IntN(1 << random.IntN(9)) {
				texts[i] += pieces[random.IntN(len(pieces))] + string([]byte{byte(random.Uint32())})[:random.IntN(2)]
			}
		}
		if b := withPassages(texts...); !reflect.DeepEqual(unpack(b.pack(nil)), b) {
			t.Fatalf("%q do not come back", texts)
		}
	}
}

func TestEveryCodeIsUsedOnce(t *testing.T) {
	room := 0
	for length, symbols := range symbolsByLength {
		room += len(symbols) << (longestCode - length)
	}
	if room != len(codeAtStartOf) || slices.ContainsFunc(codeAtStartOf[:], func(c code) bool { return c.length == 0 || codeOf[c.symbol] != c }) {
		t.Errorf("the codes take %d places of %d, or some symbol has two", room, len(codeAtStartOf))
	}
}

func TestEnglishShrinksAndNoTextGrows(t *testing.T) {
	for text, most := range map[string]float64{
		"The coast guard reopened the channel on Tuesday morning, after dense fog had kept ships at anchor for nearly three days.": 0.65,
		"濃霧のため、港は火曜日の朝まで三日近く閉鎖された。":                                                                                                1.03,
	} {
		if took := len(withPassages(text).pack(nil)) - len(withPassages("").pack(nil)); float64(took) > most*float64(len(text)) {
			t.Errorf("the %d bytes of %q take %d", len(text), text, took)
		}
	}
}

func BenchmarkPeek(b *testing.B) {
	entry := usualBatch().Sign(network, signers[0])
	for b.Loop() {
		if _, err := Peek(entry); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(entry)), "bytes")
}

func TestASeatTakes30BytesOfLog(t *testing.T) {
	b := &Batch{Records: Records{Commits: usualBatch().Commits, Reveals: usualBatch().Reveals}}
	for i := range b.Reveals {
		b.Reveals[i].Explanation, b.Reveals[i].Read, b.Reveals[i].Tokens = nil, 7, Tokens{Input: 20_000, Output: 700}
	}
	if size := len(b.pack(nil)) - len(new(Batch).pack(nil)); size > 30*len(b.Commits) {
		t.Errorf("%d seats take %d bytes", len(b.Commits), size)
	}
}

func TestRoundedTokensAreNearAndAddUp(t *testing.T) {
	var exact, rounded float64
	for count := range uint64(500_000) {
		got := float64(roughCount(roughly(count)))
		exact, rounded = exact+float64(count), rounded+got
		if math.Abs(got-float64(count)) > float64(count)/32 || math.Abs(rounded-exact) > exact/500 {
			t.Fatalf("%d becomes %g, and all up to it come to %g for %g", count, got, rounded, exact)
		}
	}
	if most := roughCount(roughly(math.MaxUint64)); most < 500_000 {
		t.Errorf("the greatest count becomes %d", most)
	}
}
