package accounts

import "slices"

// A question looks at its contract when it is asked, accepted, settled and sealed.
// So the books keep a decoded copy of the small contracts that were lately asked
// about. It is no part of their state, and changes only how long a look takes.
const (
	recentContracts = 1 << 15 // at least, and at most twice as many
	maxRecentBytes  = 512     // of one contract, encoded
)

type recent struct{ newer, older map[string]*decoded }

type decoded struct {
	Contract
	bytes int // when it is encoded
}

// get returns nil unless the contract is there. Callers must not change it.
func (r *recent) get(id string) *decoded {
	if d := r.newer[id]; d != nil {
		return d
	}
	return r.older[id]
}

// add keeps a contract, which must be as it is stored.
func (r *recent) add(c *Contract, bytes int) {
	if bytes > maxRecentBytes || r.newer[c.ID] != nil {
		return
	}
	if r.newer == nil || len(r.newer) >= recentContracts {
		r.older, r.newer = r.newer, make(map[string]*decoded, len(r.newer))
	}
	delete(r.older, c.ID)
	r.newer[c.ID] = &decoded{c.copy(), bytes}
}

// update must hear of every contract that is stored.
func (r *recent) update(c *Contract, bytes int) {
	switch d := r.get(c.ID); {
	case d == nil:
	case bytes > maxRecentBytes:
		delete(r.newer, c.ID)
		delete(r.older, c.ID)
	default:
		*d = decoded{c.copy(), bytes}
	}
}

// copy shares only bytes and names, which are replaced whole and never changed in place.
func (c *Contract) copy() Contract {
	copied := *c
	copied.History = slices.Clone(c.History)
	if c.Watch != nil {
		copied.Watch = new(*c.Watch)
	}
	return copied
}
