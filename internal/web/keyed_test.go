package web

import "testing"

func TestAKeyForOneHostMakesItsSiteKeyed(t *testing.T) {
	f := &Fetcher{hosts: map[string]Host{
		"api.wire.com":   {Headers: map[string]string{"x-api-key": "k"}},
		"127.0.0.1:8080": {Query: map[string]string{"token": "k"}},
		"www.paper.com":  {Headers: map[string]string{"accept-language": "en"}},
	}}
	for address, want := range map[string]bool{
		"https://api.wire.com/a": true, "https://WWW.Wire.com/a": true, "http://127.0.0.1:8080/a": true,
		"https://www.paper.com/a": false, "https://other.com/api.wire.com": false, "http://127.0.0.1:8081/a": false,
	} {
		if f.IsKeyed(address) != want {
			t.Errorf("%s: want %v", address, want)
		}
	}
}
