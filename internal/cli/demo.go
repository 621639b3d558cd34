package cli

import (
	"context"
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
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

func init() { register(groupRun, demoCommand) }

func demoCommand() *cobra.Command {
	var options dev.Options
	var exit bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a local network, and see a breaking story pay its policies",
		Long:  "Demo is `tallyhall dev` with a story, told as it happens: a port closes, a watch notices,\nthe policies on it are paid once, and false claims are denied. The network stays up.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			fmt.Fprintln(out, "Starting the validators, each a process of its own, and a simulated world of news sites and models…")
			d, err := dev.Start(ctx, options)
			if err == nil {
				defer d.Stop()
				err = tellStory(ctx, out, d)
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
	// --exit suits a script. It is off so that a person can look round afterward. Not measured, and in no journal entry.
	cmd.Flags().BoolVar(&exit, "exit", false, "stop the network once the story has ended")
	return cmd
}

func tellStory(ctx context.Context, out io.Writer, d *dev.Dev) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	told := newDemo(ctx, out, d)
	if err := told.insure(ctx); err != nil {
		return err
	}
	claims, err := told.breakStory(ctx)
	if err != nil {
		return err
	}
	q := &claims[0]
	_, story, err := told.story(ctx, q.ID)
	if err != nil {
		return err
	}

	fmt.Fprint(out, "\nThe models put it in different words, and the contract says which answers are the same:\n\n")
	wordings := lastAnswers(d.World.Replies(told.port()))
	for _, v := range slices.Sorted(maps.Keys(wordings)) {
		explain.Printf(out, "%7s  %s", fmt.Sprint("v", v), wordings[v])
	}
	fmt.Fprint(out, "\nEach validator committed to its own answer before any was revealed. This is one claim's sealed record:\n\n")
	explain.Story(out, story)
	if err := told.tryItOn(ctx); err != nil {
		return err
	}

	url := d.Info.Nodes[0].URL
	fmt.Fprintf(out, `
Each result, and that record, was checked against the network's public key.
See the record in a browser: %[1]s/#/claims/%[2]s

The network is still up, until Ctrl-C. In another terminal, make a claim of your own on the port of Kessa:

  curl %[1]s/v1/contracts/%[3]s/questions -H 'Authorization: Bearer %[4]s' -H 'Idempotency-Key: my-claim' -d '{"args": {}}'
  curl '%[1]s/v1/questions/%[5]s?wait=final' -H 'Authorization: Bearer %[4]s'

Or change the news, and see the next claim denied:

  go run ./cmd/tallyhall story kessa --hours 31%[6]s
  go run ./cmd/tallyhall ask %[3]s --wait final%[6]s
`, url, q.ID, dev.Contract, d.Info.Token, client.QuestionID(d.Info.App, "my-claim"), dirOption(d))
	return nil
}

// lastAnswers picks each validator's latest whole answer, as its model wrote it.
func lastAnswers(replies []server.Reply) map[int]json.RawMessage {
	last := map[int]json.RawMessage{}
	for _, reply := range replies {
		var parsed struct{ Answer json.RawMessage }
		if json.Unmarshal([]byte(reply.Text), &parsed) == nil {
			last[reply.Reader] = parsed.Answer
		}
	}
	return last
}

// dirOption is what another command needs to find this cluster.
func dirOption(d *dev.Dev) string {
	if usual, _ := filepath.Abs(dev.DefaultDir); d.Cluster.Dir == usual {
		return ""
	}
	return " --dir " + d.Cluster.Dir
}
