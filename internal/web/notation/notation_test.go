package notation

import (
	"encoding/json"
	"testing"
	"time"
)

func TestANumberIsReadOnlyIfItHasOneReading(t *testing.T) {
	for text, want := range map[string][3]json.Number{ // with either mark, a point, and a comma
		"12": {"12", "12", "12"}, "+007": {"7", "7", "7"}, "−.50": {"-0.50", "-0.50", ""}, "12,5": {"12.5", "", "12.5"},
		"12.000": {"", "12.000", "12000"}, "12,000": {"", "12000", "12.000"}, "0.125": {"0.125", "0.125", ""},
		"1.234.567": {"1234567", "", "1234567"}, "1\u202f234,5": {"1234.5", "", "1234.5"}, "1'234.5": {"1234.5", "1234.5", ""},
		"12,34,567": {"1234567", "1234567", ""}, "1.5E-3": {"1.5E-3", "1.5E-3", ""}, "8.025E+01": {"8.025E+01", "8.025E+01", ""},
		"": {}, "-": {}, ".": {}, "1,2,3": {}, "12 5": {}, "NaN": {}, "0x10": {}, "02.01.2012": {},
	} {
		for i, mark := range []Decimal{"", Point, Comma} {
			if got, err := mark.Number(text); got != want[i] || (err == nil) != (got != "") {
				t.Errorf("%q with %q: got %q, %v", text, mark, got, err)
			}
		}
	}
}

func TestNumbersAreOrderedByAllOfTheirDigits(t *testing.T) {
	rising := [][]json.Number{{"-1e99999999999"}, {"-12", "-1.2e1"}, {"-0.5"}, {"0", "-0.0"}, {"0.05", "5E-2"}, {"0.5"}, {"9007199254740992"}, {"9007199254740993"}}
	for i, equal := range rising {
		if Compare(equal[0], equal[len(equal)-1]) != 0 {
			t.Errorf("%v differ", equal)
		}
		for _, greater := range rising[i+1:] {
			if Compare(equal[0], greater[0]) >= 0 || Compare(greater[0], equal[0]) <= 0 {
				t.Errorf("%v is not less than %v", equal, greater)
			}
		}
	}
}

func TestADateOfFiguresNeedsItsOrder(t *testing.T) {
	for _, c := range []struct {
		order      Order
		text, want string
	}{
		{"", "02.01.2012", ""}, {"", "25.01.2012", ""}, {"", "2012/1/2", "2012-01-02"}, {"DMY", "2. 1. 2012", "2012-01-02"}, {"MDY", "02/01/2012", "2012-02-01"},
		{"YDM", "2012-02-01", "2012-01-02"}, {"DMY", "2012-01-02", "2012-01-02"}, {"MDY", "25/01/2012", ""}, {"DMY", "02.01.12", ""},
	} {
		got, _, err := c.order.Time(c.text)
		if want, _ := time.Parse(time.DateOnly, c.want); !got.Equal(want) || (err == nil) != (c.want != "") {
			t.Errorf("%q in the order %q: got %v, %v", c.text, c.order, got, err)
		}
	}
}

func TestATimeIsReadIfAStandardGivesItOneMeaning(t *testing.T) {
	for text, want := range map[string]string{
		"2026-12-31T24:00:00Z": "2027-01-01T00:00:00Z", "2026-01-24 24:00-05:00": "2026-01-25T00:00:00-05:00", "20260105T240000Z": "2026-01-06T00:00:00Z",
		"2026-01-05T12:24:00Z": "2026-01-05T12:24:00Z", "2026-01-05T24:00:01Z": errNoDate.Error(), "2026-01-05T24:30": errNoDate.Error(),
		"202601051200": "2026-01-05T12:00:00Z", "20120105120007": "2012-01-05T12:00:07Z", "201201051200": errNoDate.Error(), "260105120000": errNoDate.Error(),
		"Mon, 05 Jan 2026 12:00:00 EST": "2026-01-05T12:00:00-05:00", "5 Jul 2026 12:00 PDT": "2026-07-05T12:00:00-07:00",
		"2026-01-05 12:00 CST": ErrZoneName.Error(), "Mon, 05 Jan 2026 12:00:00 IST": ErrZoneName.Error(),
	} {
		read, _, err := Order("").Time(text)
		got := read.Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s: got %s", text, got)
		}
	}
}
