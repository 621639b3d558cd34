package cli

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

func init() { register(groupRun, demoCommand) }

func demoCommand() *cobra.Command {
	var options dev.Options
	var exit bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a local network, and watch it settle a claim",
		Long:  "Demo is `tallyhall dev` with a first claim, told as it happens. The network stays up.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			fmt.Fprintln(out, "Starting the validators, each a process of its own, and a simulated world of news sites and models…")
			d, err := dev.Start(ctx, options)
			if err == nil {
				defer d.Stop()
				err = settleKessa(ctx, out, d)
			}
			if ctx.Err() != nil {
				return nil // interrupted
			}
			if err == nil && !exit {
				reportDeaths(ctx, cmd.ErrOrStderr(), d)
			}
			return err
		},
	}
	devFlags(cmd, &options)
	cmd.Flags().BoolVar(&exit, "exit", false, "stop the network once the claim has ended")
	return cmd
}

func settleKessa(ctx context.Context, out io.Writer, d *dev.Dev) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	fmt.Fprintf(out, `
The policy %s pays if the port of Kessa was closed for more than 48 hours.
A shipper claims on it. Each of the %d validators that is called reads %d news sites
with its own model, and none takes another's word.

`, dev.Contract, len(d.Info.Nodes), len(d.Info.Sites))

	s, sent := session{d.Client, printer{out: out}}, time.Now()
	q, err := s.Ask(ctx, dev.Contract, rand.Text(), nil)
	if err != nil {
		return err
	}
	if q, err = s.watch(ctx, q, sent); err != nil {
		return err
	}
	story, err := s.story(ctx, q)
	if err != nil {
		return err
	}

	fmt.Fprint(out, "\nThe models put it in different words, and the contract says which answers are the same:\n\n")
	wordings := firstAnswers(d.World.Replies(world.Kessa.Place))
	for _, v := range slices.Sorted(maps.Keys(wordings)) {
		explain.Printf(out, "%7s  %s", fmt.Sprint("v", v), wordings[v])
	}
	fmt.Fprint(out, "\nEach validator committed to its own answer before any was revealed. This is the sealed record:\n\n")
	explain.Story(out, story)

	url := d.Info.Nodes[0].URL
	fmt.Fprintf(out, `
The result and this record were checked against the network's public key.
See them in a browser: %[1]s/#%[2]s

The network is still up, until Ctrl-C. In another terminal, make a claim of your own:

  curl %[1]s/v1/contracts/%[3]s/questions -H 'Authorization: Bearer %[4]s' -H 'Idempotency-Key: my-claim' -d '{"args": {}}'
  curl '%[1]s/v1/questions/%[5]s?wait=final' -H 'Authorization: Bearer %[4]s'

Or change the news, and see the next claim denied:

  go run ./cmd/tallyhall story kessa --hours 31%[6]s
  go run ./cmd/tallyhall ask %[3]s --wait final%[6]s
`, url, q.ID, dev.Contract, d.Info.Token, client.QuestionID(d.Info.App, "my-claim"), dirOption(d))
	return nil
}

// firstAnswers picks each validator's first whole answer, as its model wrote it.
func firstAnswers(replies []server.Reply) map[int]json.RawMessage {
	first := map[int]json.RawMessage{}
	for _, reply := range replies {
		var parsed struct{ Answer json.RawMessage }
		if first[reply.Reader] == nil && json.Unmarshal([]byte(reply.Text), &parsed) == nil {
			first[reply.Reader] = parsed.Answer
		}
	}
	return first
}

// dirOption is what another command needs to find this cluster.
func dirOption(d *dev.Dev) string {
	if usual, _ := filepath.Abs(dev.DefaultDir); d.Cluster.Dir == usual {
		return ""
	}
	return " --dir " + d.Cluster.Dir
}
