package model

import (
	"bytes"
	"io"
	"net/http"
	"testing"
)

// A canned provider answers every call alike, without a socket.
type canned []byte

func (c *canned) RoundTrip(r *http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/json"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(bytes.NewReader(*c)), Request: r}, nil
}

func FuzzResponse(f *testing.F) {
	client, err := New(Config{BaseURL: "http://provider.example/v1", Name: "m"})
	if err != nil {
		f.Fatal(err)
	}
	var response canned
	client.providers[0].transport.RegisterProtocol("http", &response)
	f.Add([]byte(`{"choices":[{"message":{"content":"yes"},"finish_reason":"stop"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		response = body
		if reply, err := client.Complete(t.Context(), Request{}); err != nil && reply.Text != "" {
			t.Errorf("a reply of %q came with %v", reply.Text, err)
		}
	})
}
