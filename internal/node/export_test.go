package node

import "github.com/tallyhall/tallyhall/internal/node/home"

// Objection returns why a validator would vote against this document of epoch 1.
func Objection(h *home.Home, document []byte) error {
	g, err := newGuide(h)
	if err == nil {
		_, err = g.follow(nil, document)
	}
	return err
}
