package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// surveyKeeps is how long a survey is kept, for each member. So strangers who keep asking every node cost each under seven calls a second.
	surveyKeeps    = 150 * time.Millisecond
	maxReportBytes = 512
	maxReleaseName = 128
)

// A report is what a validator says of itself when a peer calls. Nothing checks it, and no decision rests on it.
type report struct {
	Release  string `cbor:"1,keyasint"`
	Height   uint64 `cbor:"2,keyasint"`
	CaughtUp bool   `cbor:"3,keyasint"`
}

func (n *node) report() report {
	if n.working.Load() == nil { // It may have no replica yet.
		return report{Release: Release()}
	}
	return report{Release(), n.replica.Height(), n.caughtUp() && !n.lacksHistory()}
}

// A survey is what came of last calling every validator for its report.
type survey struct {
	mu    sync.Mutex
	found *client.PeerList
}

// peers is [api.Config.Peers].
func (n *node) peers() *client.PeerList {
	current := n.replica.Epoch()
	members := current.Members()
	n.survey.mu.Lock()
	defer n.survey.mu.Unlock()
	if last := n.survey.found; last != nil && time.Since(last.At) < surveyKeeps*time.Duration(len(members)) {
		return last
	}
	peers := make([]client.Peer, len(members))
	var calls sync.WaitGroup
	for i, v := range members {
		calls.Go(func() {
			peers[i] = n.callForReport(v)
			peers[i].Index, peers[i].Name, peers[i].Operator = int(v), current.Validators[v].Name, current.Hall.Members[v].Operator
		})
	}
	calls.Wait()
	foreign := n.log.OnOtherRules()
	for i, p := range peers {
		if p.State == client.PeerUnreachable && slices.Contains(foreign, p.Index) {
			peers[i].State = client.PeerOnOtherRules
		}
	}
	n.survey.found = &client.PeerList{At: time.Now().UTC(), Peers: peers}
	return n.survey.found
}

func (n *node) callForReport(v record.Validator) client.Peer {
	said, err := n.report(), error(nil)
	if v != n.home.Settings.Self {
		said, err = n.hearReport(v)
	}
	if err != nil {
		return client.Peer{State: client.PeerUnreachable}
	}
	peer := client.Peer{State: client.PeerBehind, Height: said.Height, Release: fmt.Sprintf("%.*s", maxReleaseName, said.Release)}
	if said.CaughtUp {
		peer.State = client.PeerWorking
	}
	return peer
}

func (n *node) hearReport(v record.Validator) (said report, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), rollLimit)
	defer cancel()
	link, err := n.call(ctx, int(v), callReport)
	if err != nil {
		return said, err
	}
	defer link.Close()
	frame, err := link.Read(maxReportBytes, rollLimit)
	if err == nil {
		err = record.Decode(frame, &said)
	}
	return said, err
}

func (n *node) giveReport(peer *mesh.Link) {
	_ = peer.Write(record.Encode(n.report())) // A caller that has gone needs none.
}

// Release names the release that this program was built from.
func Release() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
