package client

import "net/url"

// inScope reports whether a list or a stream with this query could ever have had q. A proof
// does not show that, since anyone can have the network prove a payout on a public policy of their own.
func (c *Client) inScope(query url.Values, q *Question) bool {
	for name, is := range map[string]string{"contract": q.Contract, "app": q.App, "key": q.Key} {
		if wanted := query.Get(name); wanted != "" && wanted != is {
			return false
		}
	}
	if owner := query.Get("owner"); owner != "" {
		return owner == "*" || owner == q.Owner
	}
	onlyOwn := c.cfg.Key != nil && query.Get("contract") == "" && query.Get("named") == ""
	return !onlyOwn || q.Owner == c.cfg.App || q.App == c.cfg.App
}
