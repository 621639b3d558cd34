package doctor

import (
	"net"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

// servesInTheClear reports whether other machines can reach the API over plain HTTP, with no proxy to protect them.
func servesInTheClear(settings home.Settings) bool {
	host, _, _ := net.SplitHostPort(settings.API) // What is no address is not loopback.
	return settings.TLSCert == "" && !settings.BehindTLSProxy && host != "localhost" && !net.ParseIP(host).IsLoopback()
}

func inTheClear(settings home.Settings) Finding {
	return found(Warning, `In settings.json, set "tls_cert" and "tls_key"; or, if clients reach it only through a proxy that speaks HTTPS, "behind_tls_proxy".`,
		"it serves plain HTTP at %s, so claims can be overheard, and it refuses the tokens of curl and the claims desk", settings.API)
}
