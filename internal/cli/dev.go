package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

func init() { register(groupRun, devCommand) }

func devCommand() *cobra.Command {
	var options dev.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local network and a simulated world",
		Long: `Run a network of validator processes on this machine, with a simulated world of news
sites and models, until SIGINT or SIGTERM. It has the contract kessa-port.

Once it is ready, DIR/dev.json lists its nodes and a bearer token. A validator that
dies stays dead; dev.json has the command that restarts it. Run on the same DIR, a
network carries on where it stopped.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Progress = cmd.ErrOrStderr()
			d, err := dev.Start(cmd.Context(), options)
			if err != nil {
				if cmd.Context().Err() != nil {
					return nil // interrupted
				}
				return err
			}
			defer d.Stop()
			p := printerOf(cmd)
			if err := p.print(d.Info, func() { describeDev(p.out, d) }); err != nil {
				return err
			}
			reportDeaths(cmd.Context(), cmd.ErrOrStderr(), d)
			return nil
		},
	}
	devFlags(cmd, &options)
	cmd.Flags().StringVar(&options.UpgradeFrom, "upgrade-from", "", "first upgrade the stopped network in DIR, from the release whose `PROGRAM` this is")
	cmd.Flags().Bool("json", false, "once it is ready, print what dev.json holds")
	return cmd
}

func devFlags(cmd *cobra.Command, options *dev.Options) {
	flags := cmd.Flags()
	flags.IntVar(&options.Validators, "validators", 0, fmt.Sprintf("how many validators a new network has (default %d)", dev.DefaultValidators))
	flags.StringVar(&options.Dir, "dir", dev.DefaultDir, "where the network keeps its keys and data")
	flags.IntVar(&options.Port, "port", dev.DefaultPort, "the port of the first validator's API, the others following; 0 for free ones")
	flags.DurationVar(&options.AppealWindow, "appeal-window", 0, "how long a new network leaves for appeals; a person needs 1m (default 5s)")
	flags.StringVar(&options.Pages, "pages", "", "saved pages for the world to serve, as HOST/PATH.html, at http:// URLs")
}

func describeDev(w io.Writer, d *dev.Dev) {
	url := d.Info.Nodes[0].URL
	fmt.Fprintf(w, `%d validators are ready.

  explorer  %s/
  world     %s/
  details   %s

Ask whether the port of Kessa was closed:

  curl %s/v1/contracts/%s/questions \
    -H 'Authorization: Bearer %s' \
    -H 'Idempotency-Key: claim-1' -d '{"args": {}}'

Ctrl-C stops everything.
`, len(d.Info.Nodes), url, d.Info.World, filepath.Join(d.Cluster.Dir, dev.File), url, dev.Contract, d.Info.Token)
}

// reportDeaths returns when ctx ends.
func reportDeaths(ctx context.Context, w io.Writer, d *dev.Dev) {
	var watching sync.WaitGroup
	for _, n := range d.Cluster.Nodes {
		watching.Go(func() {
			select {
			case <-n.Exited():
				fmt.Fprintf(w, "Validator %d has exited; see %s. To restart it:\n  %s\n", n.Index, n.LogFile(), strings.Join(n.Command, " "))
			case <-ctx.Done():
			}
		})
	}
	watching.Wait()
	<-ctx.Done()
}
