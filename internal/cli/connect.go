package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// A remote is the network that a command talks to, as its flags describe it.
type remote struct {
	dir, keyFile string
	world        string // of a dev cluster
	config       client.Config
	timeout      time.Duration
	awaits       client.Until // of a command that waits by looking again and again
}

func (r *remote) flags(cmd *cobra.Command) {
	f := cmd.Flags()
	r.dirFlag(cmd)
	f.StringSliceVar(&r.config.Nodes, "node", nil, "a node's URL; give several, so that no one node is relied on")
	f.StringVar(&r.config.App, "app", "", "the application to act as")
	f.StringVar(&r.keyFile, "key-file", "", "its private key; without one, the token in $TALLYHALL_TOKEN signs")
	f.DurationVar(&r.timeout, "timeout", 2*time.Minute, "when to give up; 0 for never. Unless it is given, a wait for a question goes on while nodes reply")
	jsonFlag(cmd)
	r.trustFlags(cmd)
}

func (r *remote) dirFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.dir, "dir", cmp.Or(os.Getenv("TALLYHALL_DIR"), dev.DefaultDir), "the dev cluster to use, if no other network is named ($TALLYHALL_DIR)")
}

func (r *remote) trustFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.config.Network, "network", os.Getenv("TALLYHALL_NETWORK"), "the network's id ($TALLYHALL_NETWORK)")
	cmd.Flags().StringVar(&r.config.PublicKey, "public-key", os.Getenv("TALLYHALL_PUBLIC_KEY"), "the network's key, to check proofs with ($TALLYHALL_PUBLIC_KEY)")
}

// readDev fills in from a dev cluster's dev.json whatever the flags left out.
func (r *remote) readDev() error {
	file := filepath.Join(r.dir, dev.File)
	data, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("no dev cluster in %s; start one with `tallyhall dev`, or see --help to name another network", r.dir)
	} else if err != nil {
		return err
	}
	var info dev.Info
	if err := json.Unmarshal(data, &info); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	c := &r.config
	if r.keyFile != "" {
		c.App = cmp.Or(c.App, info.App) // A token names its own.
	}
	c.Token, r.world = cmp.Or(c.Token, info.Token), cmp.Or(r.world, info.World)
	c.Network, c.PublicKey = cmp.Or(c.Network, info.Network), cmp.Or(c.PublicKey, info.PublicKey)
	for _, node := range info.Nodes {
		c.Nodes = append(c.Nodes, node.URL)
	}
	c.Validators = dev.Numbered(c.Nodes)
	return nil
}

func (r *remote) connect(warnings io.Writer) (*client.Client, error) {
	r.config.Token = os.Getenv("TALLYHALL_TOKEN")
	if len(r.config.Nodes) == 0 {
		if err := r.readDev(); err != nil {
			return nil, err
		}
	}
	if r.keyFile != "" {
		text, err := os.ReadFile(r.keyFile)
		if err != nil {
			return nil, err
		}
		seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
		if err != nil || len(seed) != ed25519.SeedSize {
			return nil, fmt.Errorf("%s is not a key; `tallyhall app keygen` makes one", r.keyFile)
		}
		r.config.Key = ed25519.NewKeyFromSeed(seed)
	}
	if r.config.PublicKey == "" {
		fmt.Fprintln(warnings, "tallyhall: warning: without --network and --public-key, no proof is checked")
	}
	return client.New(r.config)
}

// A session is one command's use of a network.
type session struct {
	*client.Client
	printer
}

// errGaveUp is the cause with which --timeout ends a command's context.
var errGaveUp = errors.New("gave up")

// online completes a command that talks to a network.
func online(cmd *cobra.Command, run func(ctx context.Context, s session, args []string) error) *cobra.Command {
	return new(remote).online(cmd, run)
}

func (r *remote) online(cmd *cobra.Command, run func(ctx context.Context, s session, args []string) error) *cobra.Command {
	r.flags(cmd)
	cmd.ValidArgsFunction = r.completeArgs
	cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\n" + exitCodes
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithCancelCause(cmd.Context())
		defer cancel(nil)
		if r.timeout > 0 {
			limit := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("%w after %s", errGaveUp, r.timeout)) })
			defer limit.Stop()
			if !cmd.Flags().Changed("timeout") { // A window for appeals may last for days.
				r.config.Observe = func(_ context.Context, x client.Exchange) {
					if stillOpen(x, r.awaits) {
						limit.Reset(r.timeout)
					}
				}
			}
		}
		c, err := r.connect(cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return withExitCode(run(ctx, session{c, printerOf(cmd)}, args))
	}
	return cmd
}

// stillOpen reports whether a node has said that a wait for a question is not over.
func stillOpen(x client.Exchange, awaited client.Until) bool {
	return x.Op == "get" && x.Err == nil && !x.Question.Reached(cmp.Or(x.Until, awaited))
}

// withoutTimeout makes an [online] command run until it is stopped, unless told otherwise.
func withoutTimeout(cmd *cobra.Command) {
	timeout := cmd.Flag("timeout")
	timeout.DefValue = "0s"
	cobra.CheckErr(timeout.Value.Set(timeout.DefValue))
}
