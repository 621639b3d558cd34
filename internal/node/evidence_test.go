package node_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

// prevote signs one at height 1,000,000, in the log's own form.
func prevote(log string, key ed25519.PrivateKey, block byte, at time.Time) order.SignedMessage {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	vote := protowire.AppendBytes(nil, slices.Concat(
		protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), 1),
		protowire.AppendFixed64(protowire.AppendTag(nil, 2, protowire.Fixed64Type), 1e6),
		field(4, field(1, bytes.Repeat([]byte{block}, 32))),
		field(5, protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(at.Unix()))),
		field(6, []byte(log))))
	return order.SignedMessage{Bytes: vote, Signature: ed25519.Sign(key, vote)}
}

func TestEvidenceNamesNoHonestValidator(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	document, newcomer := n.propose()
	n.begin(document, 0, 1, 2, 3)
	n.Cluster.Nodes = append(v, newcomer)
	n.must(errors.Join(newcomer.Start(), newcomer.WaitReady(n.ctx)))
	folder, _, err := n.Cluster.Change(n.ctx, cluster.Change{Remove: []int{3}})
	n.must(err)
	n.begin(folder.Document(), 0, 1, 2, 4)
	v[3].Stop()
	n.Cluster.Admit(folder, nil)
	n.must(n.recover("--accept-loss"))

	log, err := node.LogConfig(v[0].Home)
	n.must(err)
	before, after := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, c := range []struct {
		signer *home.Home
		first  time.Time
		want   string
	}{
		{v[1].Home, after, "proved: validator 1 signed twice"},
		{v[1].Home, before, "one message is from before a recovery"},
		{v[3].Home, after, "no validator's in epoch 2"},
	} {
		key, file := c.signer.Keys.Signing, filepath.Join(t.TempDir(), "evidence.json")
		evidence, err := json.Marshal(order.DoubleSignature{
			Log: log.LogID(), Key: key.Public().(ed25519.PublicKey),
			Messages: [2]order.SignedMessage{prevote(log.LogID(), key, 1, c.first), prevote(log.LogID(), key, 2, after)},
		})
		n.must(errors.Join(err, os.WriteFile(file, evidence, 0o600)))
		for flags, want := range map[[2]string]string{{"--dir", v[0].Home.Dir}: c.want, {"--genesis", filepath.Join(v[0].Home.Dir, "genesis.json")}: "proved: the key "} {
			if said, _ := exec.Command(os.Args[0], "evidence", file, flags[0], flags[1]).CombinedOutput(); !strings.Contains(string(said), want) {
				t.Errorf("with %s it says %q, want %q", flags[0], said, want)
			}
		}
	}
}
