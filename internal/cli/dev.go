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
	"github.com/tallyhall/tallyhall/internal/lab/trial"
	"github.com/tallyhall/tallyhall/internal/model"
)

func init() { register(groupRun, devCommand) }

func devCommand() *cobra.Command {
	var options dev.Options
	var models string
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local network and a simulated world",
		Long: `Run a network of validator processes on this machine, with a simulated world of news
sites and models, until SIGINT or SIGTERM. It has the contract kessa-port.

Once it is ready, DIR/dev.json lists its nodes and a bearer token. A validator that
dies stays dead; dev.json has the command that restarts it. Run on the same DIR, a
network carries on where it stopped.

With --models and --web live, its validators ask real models about real pages.`,
		Example: "  tallyhall dev\n  tallyhall dev --validators 4 --models panel.yaml --web live",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := options.CheckWeb(); err != nil {
				return misused(cmd, err)
			}
			options.Models, err = readModels(models)
			if err != nil {
				return err
			}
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
	// --models and --web live give real answers. They are off since they need keys, cost money and call real sites. --allow-private is
	// off since any template could then read your own network: give it for pages that you serve yourself. See journal/books.md.
	cmd.Flags().StringVar(&models, "models", "", "a YAML `FILE` of real models, as for contract try, which the validators take in turn")
	cmd.Flags().StringVar(&options.Web, "web", "", "live to fetch pages from their real addresses, or simulated (default as it was, and at first simulated)")
	cmd.Flags().BoolVar(&options.AllowPrivate, "allow-private", false, "with --web live, also fetch from this machine and its network")
	cmd.Flags().StringVar(&options.Archive, "archive", "", "a `FOLDER` that the validators share as their archive of old claims")
	cmd.Flags().DurationVar(&options.Keep, "keep", 0, "with --archive, how long a claim stays on their own disks once it has ended (default 168h)")
	cmd.Flags().Bool("json", false, "once it is ready, print what dev.json holds")
	return cmd
}

// readModels returns nil if no file is named.
func readModels(file string) (models []model.Config, _ error) {
	if file == "" {
		return nil, nil
	}
	panel, err := parseFile(file, trial.ParsePanel)
	if err == nil && len(panel) == 0 {
		err = fmt.Errorf("%s lists no model", file)
	}
	for _, member := range panel {
		models = append(models, member.Settings)
	}
	return models, err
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

`, len(d.Info.Nodes), url, d.Info.World, filepath.Join(d.Cluster.Dir, dev.File))
	if d.Info.Models != nil {
		fmt.Fprintf(w, "Every question calls real models, at your cost: %s.\n\n", strings.Join(d.Info.Models, ", "))
	} else if d.Info.Web == dev.LiveWeb {
		fmt.Fprint(w, "The models are stubs that only match words. Give --models before you rely on an answer.\n\n")
	}
	if d.Info.Web == dev.LiveWeb {
		fmt.Fprintf(w, "Pages come from their real addresses, so %s has no sources. Publish a template of your own, or try:\n\n", dev.Contract)
		fmt.Fprint(w, "  tallyhall ask --question TEXT --source URL\n\nCtrl-C stops everything.\n")
		return
	}
	fmt.Fprintf(w, `Ask whether the port of Kessa was closed:

  curl %s/v1/contracts/%s/questions \
    -H 'Authorization: Bearer %s' \
    -H 'Idempotency-Key: claim-1' -d '{"args": {}}'

Ctrl-C stops everything.
`, url, dev.Contract, d.Info.Token)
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
