package doctor

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

const (
	statusTimeout  = 10 * time.Second
	maxStatusBytes = 1 << 20
)

// checkNode passes on what a running node says of itself. One that has halted may well pass every other check.
func checkNode(ctx context.Context, settings home.Settings) Finding {
	status, err := askStatus(ctx, settings)
	switch {
	case err != nil:
		return found(Warning, "If it has only just started, wait. If not, read its log.", "it is running, but gives no status: %v", err)
	case status.Halted != "":
		return found(Failure, status.NextStep, "it has halted: %s", status.Halted)
	case status.Trouble != "":
		return found(Warning, status.NextStep, "at height %d, %s", status.Height, status.Trouble)
	}
	return found(OK, "", "it is running, at height %d of epoch %d", status.Height, status.Epoch)
}

// OwnAPI returns where a validator on this machine serves its API, and a client for requests that hold nothing secret.
func OwnAPI(settings home.Settings) (url string, _ *http.Client) {
	scheme := "http://"
	if settings.TLSCert != "" {
		scheme = "https://"
	}
	// The certificate is for the node's public name, and not for where it listens.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	return scheme + settings.API, &http.Client{Transport: transport, Timeout: statusTimeout}
}

func askStatus(ctx context.Context, settings home.Settings) (status client.NodeStatus, _ error) {
	url, web := OwnAPI(settings)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	reply, err := web.Do(request)
	if err != nil {
		return status, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return status, fmt.Errorf("HTTP %d", reply.StatusCode)
	}
	err = json.NewDecoder(io.LimitReader(reply.Body, maxStatusBytes)).Decode(&status)
	return status, err
}
