package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/web"
)

// WebConfig returns the settings with which a validator reads pages from the world at baseURL.
func WebConfig(baseURL string, reader int) web.Config {
	return web.Config{Proxy: strings.Replace(baseURL, "://", "://"+readerPrefix+strconv.Itoa(reader)+"@", 1)}
}

// IsWorld reports whether some settings came from [WebConfig].
func IsWorld(cfg web.Config) bool { return strings.Contains(cfg.Proxy, "://"+readerPrefix) }

// ModelConfig returns the settings with which a validator reaches its model there.
func ModelConfig(baseURL string, reader int) model.Config {
	return model.Config{BaseURL: strings.TrimSuffix(baseURL, "/") + "/v1", Name: "stub", Key: readerPrefix + strconv.Itoa(reader), HTTP2: true}
}

type startBody struct {
	At time.Time `json:"at"`
}

// Start is [Server.SetStart] on another process.
func Start(ctx context.Context, baseURL string, at time.Time) error {
	return exchange(ctx, http.MethodPost, baseURL+"/start", startBody{at}, nil)
}

// PostStory is [Server.Post] on another process.
func PostStory(ctx context.Context, baseURL string, story Story) error {
	return exchange(ctx, http.MethodPost, baseURL+"/stories", story, nil)
}

// FetchStats is [Server.Stats] on another process.
func FetchStats(ctx context.Context, baseURL string) (Stats, error) {
	var stats Stats
	err := exchange(ctx, http.MethodGet, baseURL+"/stats", nil, &stats)
	return stats, err
}

func exchange(ctx context.Context, method, url string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= 300 {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return fmt.Errorf("%s %s: HTTP %d: %s", method, url, response.StatusCode, bytes.TrimSpace(reason))
	}
	if out == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(out)
}
