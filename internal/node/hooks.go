package node

import (
	"net/http"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/node/snapshot"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Hooks let tests make a validator misbehave. All are optional, and no setting
// or flag of the node command can reach them.
type Hooks struct {
	// Start is called before any block is applied, with the means to speak.
	// It is called again if the node starts afresh from a snapshot.
	Start func(Voice)
	// Applied sees every block, replayed ones included. The hall may be read,
	// but only until it returns.
	Applied func(hall.Block, hall.Effects, *hall.Hall)
	// Duties chooses what the judge is told. It is called after Applied, on the
	// same goroutine, for every block since the node joined the network.
	Duties func(now certificate.Moment, duties []kernel.Duty) []kernel.Duty
	// Send turns a batch into the entries that are appended in its place, by
	// signing it or anything else. Batches are then never sent again, except
	// for the greeting, whose Hello and nonce must get through. The hook must
	// not modify the slices in the batch, though it may replace them.
	Send func(batch *record.Batch, sign func(*record.Batch) []byte) [][]byte
	// Log adjusts the log's configuration, such as its Select and Clock.
	Log func(*order.Config)
	// Donors reorders the peers that are asked for a snapshot.
	Donors func([]int)
	// Donor adjusts what serves snapshots.
	Donor func(*snapshot.Donor)
	// Donate wraps the link on which a snapshot is served.
	Donate func(snapshot.Link) snapshot.Link
	// HTTP wraps the API.
	HTTP func(http.Handler) http.Handler
}

// A Voice speaks for a validator. Its functions do not wait, and may be called
// from any goroutine, and from other hooks.
type Voice struct {
	Say    func(record.Records)     // in the next batch, which passes through Hooks.Send
	Append func(entry []byte) error // straight to the log
}
