package record

import "crypto/ed25519"

// A WebhookCall is what an application signs to set, read or remove a webhook.
// It concerns one node and never goes on the log. It names the node and the
// time, so that whoever sees it cannot use it elsewhere, or later.
type WebhookCall struct {
	Node        Validator
	App, Method string
	Unix        uint64

	Name, URL, Secret string // only a POST has more than the name
	After             uint64
}

// Message returns the bytes to sign.
func (c WebhookCall) Message(network Network) []byte {
	digest := Hash("webhook call", network[:], Number(c.Node), []byte(c.App), []byte(c.Method), Number(c.Unix),
		[]byte(c.Name), []byte(c.URL), []byte(c.Secret), Number(c.After))
	return digest[:]
}

// SignedBy reports whether the holder of key signed the call for network.
func (c WebhookCall) SignedBy(network Network, key ed25519.PublicKey, signature []byte) bool {
	return Signing{key, Digest(c.Message(network)), signature}.Genuine()
}
