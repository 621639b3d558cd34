//go:build !race

// Under the race detector a repeat takes longer to carry than it costs, so no debt could build up.

package api_test

import (
	"net/http"
	"strings"
	"testing"
)

// The hall stops hearing a node that carries too much to no effect, and then drops new appeals with the rest.
func TestANodeCarriesNoMoreRepeatsThanTheHallWillHear(t *testing.T) {
	n := newNetwork(t)
	policies := `{"contracts":[{"id":"large","params":` + kessa + `,"askers":["` + strings.Repeat(strings.Repeat("a", 120)+`","`, 2000) + `b"]}]}`
	for range 400 {
		response, text := n.curl(0, "POST /v1/templates/port_closure/contracts", policies)
		if response.StatusCode == http.StatusServiceUnavailable && strings.Contains(text, "too many repeats") {
			n.expect(0, "POST /v1/contracts/kessa/cancellations", "{}", http.StatusAccepted, "receipt")
			return
		}
	}
	t.Error("it carried them all")
}
