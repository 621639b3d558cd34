package model

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"time"
)

// statedContext asks a server that runs the model itself for the size of its context. It returns 0 for any other.
// The figures in a gateway's catalogue are not read, since the server behind it may have been given less.
func (p *provider) statedContext(ctx context.Context) (tokens int) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	root := *p.base
	root.Path, root.RawPath = strings.TrimSuffix(strings.TrimSuffix(root.Path, "/"), "/v1"), ""
	paths := []string{"props", "api/ps", "v1/models"}
	sizes := make(chan int)
	for _, path := range paths {
		go func() { sizes <- p.describedAt(ctx, root.JoinPath(path).String()).contextOf(p.cfg.Name) }()
	}
	for range paths {
		if size := <-sizes; size > 0 && (tokens == 0 || size < tokens) {
			tokens = size
		}
	}
	return tokens
}

// A description is what any of three servers says of itself.
type description struct {
	LlamaCpp struct {
		Context count `json:"n_ctx"`
	} `json:"default_generation_settings"`
	Ollama []struct {
		Name    string
		Context count `json:"context_length"`
	} `json:"models"`
	VLLM []struct {
		ID      string
		Context count `json:"max_model_len"`
	} `json:"data"`
}

func (p *provider) describedAt(ctx context.Context, address string) (d description) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return d
	}
	request.Header = p.header
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return d
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxResponse)).Decode(&d) != nil {
		return description{}
	}
	return d
}

func (d description) contextOf(name string) int {
	for _, m := range d.Ollama {
		if (m.Name == name || m.Name == name+":latest") && m.Context > 0 {
			return int(m.Context)
		}
	}
	for _, m := range d.VLLM {
		if m.ID == name && m.Context > 0 {
			return int(m.Context)
		}
	}
	return int(d.LlamaCpp.Context)
}
