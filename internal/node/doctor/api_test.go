package doctor

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

func TestPlainHTTPBeyondLoopbackIsNoticed(t *testing.T) {
	for _, settings := range []home.Settings{
		{API: home.DefaultAPI}, {API: "localhost:7400"}, {API: "[::1]:7400"}, {API: ":7400", TLSCert: "cert.pem"}, {API: ":7400", BehindTLSProxy: true},
	} {
		if servesInTheClear(settings) {
			t.Errorf("%+v is warned of", settings)
		}
	}
	for _, address := range []string{":7400", "0.0.0.0:7400", "[::]:7400", "yan.example:7400"} {
		if !servesInTheClear(home.Settings{API: address}) {
			t.Errorf("%s is not warned of", address)
		}
	}
}
