package runner

import "testing"

func TestAQuoteMayWriteAMinusAnyWay(t *testing.T) {
	signs := []string{"-", "−", "–"}
	for _, printed := range signs {
		for _, quoted := range append(signs, "") {
			if got := passage("It was "+printed+"12 °F.", []string{"It was " + quoted + "12 °F"}); (got == "") != (quoted == "") {
				t.Errorf("%q for %q: got %q", quoted, printed, got)
			}
		}
	}
}
