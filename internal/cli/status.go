package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node/doctor"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, statusCommand) }

func statusCommand() *cobra.Command {
	var r remote
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each validator's state and release",
		Long: `Status has one node call every validator, and shows what each says of itself.
DIR is a dev cluster's directory, or a validator's. It needs no key.

It exits 0 if it could ask, whatever it found.`,
		Example: "  tallyhall status --dir /var/lib/tallyhall\n  tallyhall status --node https://node.example --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), r.timeout, fmt.Errorf("%w after %s", errGaveUp, r.timeout))
			defer cancel()
			found, err := r.askStatus(ctx)
			if err != nil {
				return withExitCode(err)
			}
			p := printerOf(cmd)
			return p.print(found, func() { found.tell(p) })
		},
	}
	r.dirFlag(cmd)
	cmd.Flag("dir").Usage = "the directory of a dev cluster or of a validator ($TALLYHALL_DIR)"
	cmd.Flags().StringSliceVar(&r.config.Nodes, "node", nil, "a node's URL, in place of --dir")
	cmd.Flags().DurationVar(&r.timeout, "timeout", 20*time.Second, "when to give up")
	jsonFlag(cmd)
	return cmd
}

// A networkStatus is what one node says of itself, and of the validators.
type networkStatus struct {
	Node       *client.NodeStatus `json:"node"`
	Validators []validatorStatus  `json:"validators"`
}

type validatorStatus struct {
	client.Peer
	Absent  bool   `json:"absent,omitempty"`
	Benched bool   `json:"benched,omitempty"`
	Trouble string `json:"trouble,omitempty"`
}

func (r *remote) askStatus(ctx context.Context) (*networkStatus, error) {
	if err := r.findNodes(); err != nil {
		return nil, err
	}
	var failures error
	for _, node := range r.config.Nodes {
		found, err := statusAt(ctx, client.Config{Nodes: []string{node}, HTTP: r.config.HTTP})
		if err == nil {
			return found, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s gives no status: %w", node, err))
	}
	return nil, failures
}

// statusAt asks the one node of a configuration.
func statusAt(ctx context.Context, cfg client.Config) (*networkStatus, error) {
	c, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	found := &networkStatus{Validators: []validatorStatus{}}
	found.Node, err = c.StatusAt(ctx, 0)
	if err != nil || found.Node.Halted != "" { // A node that has halted answers nothing else.
		return found, err
	}
	peers, err := c.Peers(ctx)
	if err != nil {
		return nil, err
	}
	var standings []client.Validator
	if found.Node.CaughtUp {
		standings, err = c.Validators(ctx)
	}
	for _, peer := range peers.Peers {
		v := validatorStatus{Peer: peer}
		if i := slices.IndexFunc(standings, func(s client.Validator) bool { return s.Index == peer.Index }); i >= 0 {
			v.Absent, v.Benched, v.Trouble = standings[i].Absent, standings[i].Benched, standings[i].Trouble
		}
		found.Validators = append(found.Validators, v)
	}
	return found, err
}

// findNodes takes the directory for a validator's if it has settings, and otherwise for a dev cluster's.
func (r *remote) findNodes() error {
	if len(r.config.Nodes) > 0 {
		return nil
	} else if _, err := os.Stat(filepath.Join(r.dir, home.SettingsFile)); errors.Is(err, os.ErrNotExist) {
		return r.readDev()
	}
	h, err := home.LoadSettings(r.dir)
	if err != nil {
		return err
	}
	url, web := doctor.OwnAPI(h.Settings)
	r.config.Nodes, r.config.HTTP = []string{url}, web
	return nil
}

func (s *networkStatus) tell(p printer) {
	n := s.Node
	explain.Printf(p.out, "validator %d is at height %d of epoch %d, with %d questions open", n.Validator, n.Height, n.Epoch, n.Open)
	notes := map[string]bool{
		"it has halted: " + n.Halted: n.Halted != "", "it is not working: " + n.Trouble: n.Trouble != "",
		"it is refusing new questions": n.Overloaded, "the network is closed": n.Closed, "what to do: " + n.NextStep: n.NextStep != "",
	}
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		if notes[note] {
			explain.Printf(p.out, "  %s", note)
		}
	}
	if len(s.Validators) == 0 {
		return
	}
	working := 0
	_ = table(p, each(s.Validators), []string{"INDEX", "NAME", "OPERATOR", "STATE", "HEIGHT", "RELEASE", "NOTE"}, func(v validatorStatus) []any { // It only prints.
		var height any = v.Height
		if v.Height == 0 {
			height = ""
		}
		if v.State == client.PeerWorking {
			working++
		}
		return []any{v.Index, v.Name, v.Operator, v.State, height, v.Release, v.note()}
	})
	explain.Printf(p.out, "%d of %d validators are working", working, len(s.Validators))
}

// note gives the gravest thing that the log says of a validator.
func (v validatorStatus) note() string {
	switch {
	case v.Absent:
		return "absent from the log"
	case v.Trouble != "":
		return v.Trouble
	case v.Benched:
		return "benched"
	}
	return ""
}
