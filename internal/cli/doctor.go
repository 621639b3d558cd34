package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/doctor"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, doctorCommand) }

const (
	publicPage = "https://example.com/"
	devPage    = "http://evening-post.example/port/tarn/gale"
)

func doctorCommand() *cobra.Command {
	var dir, page string
	cmd := &cobra.Command{
		Use:   "doctor --dir DIR",
		Short: "Check a validator's model, web access, peers, share, clock and disk",
		Long: `Doctor checks what a validator needs, whether or not it is running, and also before it
has joined a network. It has each model sit an exam of 80 pages, and asks a running node how it is.
Run it as the validator's user, and with the same environment.

It exits 0 if the validator can work, also with warnings, and 1 if not.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			findings, out := examineValidator(cmd, dir, page), cmd.OutOrStdout()
			err := printerOf(cmd).print(findings, func() {
				for _, f := range findings {
					explain.Printf(out, "%-8s %-9s %s", f.Verdict, f.Check, f.Detail)
					if f.Fix != "" {
						explain.Printf(out, "%18s fix: %s", "", f.Fix)
					}
				}
			})
			if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failure }) {
				return errors.New("some checks failed")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the validator's directory")
	cmd.Flags().StringVar(&page, "url", "", "a page to fetch, and to compare the clock with (default "+publicPage+")")
	jsonFlag(cmd)
	require(cmd, "dir")
	return cmd
}

func examineValidator(cmd *cobra.Command, dir, page string) []doctor.Finding {
	h, err := loadAsTheNodeWould(dir)
	if err != nil {
		return []doctor.Finding{{Check: "settings", Verdict: doctor.Failure, Detail: err.Error()}}
	}
	if _, err := os.Stat(filepath.Join(dir, "..", dev.File)); err == nil && server.IsWorld(h.Settings.Web) {
		page = cmp.Or(page, devPage) // It can reach only the simulated world.
	}
	return doctor.Examine(cmd.Context(), h, cmp.Or(page, publicPage))
}

// loadAsTheNodeWould reads what a node needs to start. A validator that has joined no network has only settings.
func loadAsTheNodeWould(dir string) (*home.Home, error) {
	_, noGenesis := (&home.Home{Dir: dir}).GenesisFile()
	_, noKeys := os.Stat(filepath.Join(dir, home.KeysFile))
	load := home.Load
	if errors.Is(noGenesis, os.ErrNotExist) && errors.Is(noKeys, os.ErrNotExist) {
		load = home.LoadSettings
	}
	h, err := load(dir)
	if err != nil {
		return nil, err
	}
	if s := h.Settings; s.TLSCert != "" || s.TLSKey != "" {
		if _, err := tls.LoadX509KeyPair(s.TLSCert, s.TLSKey); err != nil {
			return nil, fmt.Errorf("the API's certificate: %w", err)
		}
	}
	return h, nil
}
