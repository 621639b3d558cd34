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

func askStatus(ctx context.Context, settings home.Settings) (status client.NodeStatus, _ error) {
	scheme := "http://"
	if settings.TLSCert != "" {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+settings.API+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	// The certificate is for the node's public name, and not for where it listens. Nothing secret is sent.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	reply, err := (&http.Client{Transport: transport, Timeout: statusTimeout}).Do(request)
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
