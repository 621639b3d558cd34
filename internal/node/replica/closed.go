package replica

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// IsClosed reports whether the validators have closed the network, so that nobody can call for a seal while they stop it.
// Requests are then neither taken nor refused, and no read is sealed.
func (r *Replica) IsClosed() (closed bool) {
	r.Read(func(h *hall.Hall) { closed = h.Books().IsClosed() })
	return closed
}

// only drops all that calls for a seal, but for some requests. A client that gets no receipt sends its request again.
func only(batches []record.Verified, wanted func(carrier record.Validator, request *record.Request) bool) []record.Verified {
	kept := make([]record.Verified, len(batches))
	for i, batch := range batches {
		kept[i].Batch = new(*batch.Batch)
		kept[i].Challenges, kept[i].Looks = nil, nil
		kept[i].Requests = slices.DeleteFunc(slices.Clone(batch.Requests), func(request record.Request) bool { return !wanted(batch.From, &request) })
	}
	return kept
}
