package contract

import (
	"strings"
	"testing"
)

func trackTemplate(award string) []byte {
	return edited("quorum: authority", "prompt:", "equivalence: {track: exact}", "award: '"+award+"'",
		"answer: {track: {type: list, max: 3, of: {type: object, fields: {time: time, lat: number, lon: int}}}}", `sources:
  - data: '"https://storms.example/"'
    select: $[*]
    row: {name: {type: text, at: 0}, time: {type: time, at: 1}, lon: {type: int, at: 2}, lat: {type: number, at: 3, default: 0}}
    answer: {track: rows}`)
}

func TestRowsAreAnAnswerAndAGapInThemIsNoSegment(t *testing.T) {
	c := must(must(must(Parse(trackTemplate("int(track_km(answer.track, 0.0, 180.0))"))).Bind([]byte("{" + sites + "}"))).Ask(nil))
	for second, want := range map[string]int64{"06:00": 0, "06:01": 111} {
		answer := mapped(c, `[["a", "2027-01-01T00:00:00Z", 179, null], ["b", "2027-01-01T`+second+`:00Z", -179, 0]]`)
		if got := must(c.Award(c.answer(answer))); got != want || !strings.HasPrefix(answer, `{"track":[{"lat":0,"lon":179,"time":"2027-01-01T00:00:00Z"},`) {
			t.Errorf("%s is %d km away, and not %d", answer, got, want)
		}
	}
	if _, err := c.Award(c.answer(`{"track":[{"lat":91,"lon":0,"time":"2027-01-01T00:00:00Z"}]}`)); err == nil || !strings.Contains(err.Error(), "latitude") {
		t.Errorf("beyond the pole: got %v", err)
	}
}

func TestABadMeasureNamesItsFault(t *testing.T) {
	for award, want := range map[string]string{
		"int(track_wind(answer.track, 0.0, 0.0, 5.0))": "lack the number wind",
		"int(track_km([1.0], 0.0, 0.0))":               "lack the number lat",
		"int(track_km([], 0.0, 0.0))":                  "lack the number lat",
		"int(math.sqrt(math.cos(1.0)))":                "calls math.",
	} {
		if _, err := Parse(trackTemplate(award)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", award, err)
		}
	}
}
