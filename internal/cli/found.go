package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/hall"
)

func init() { register(groupRun, foundCommand) }

func foundCommand() *cobra.Command {
	cmd := parent("found", "Found a network together with other operators",
		foundJoinCommand(), foundStatusCommand(), mendCommand(), charterCommand(), stepCommand(), closeCommand())
	cmd.Long = `Found a network through a FOLDER that all its operators can read and write.

Each runs join, which does everything. For a folder that is carried by hand, charter, step
and close take the same steps one at a time. See docs/OPERATING.md.`
	return cmd
}

// charterFlags are all that founders must agree on, besides their cards.
type charterFlags struct {
	name, when       string
	admins, settings map[string]string
}

func (c *charterFlags) flags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&c.name, "name", "", "the network's name")
	flags.StringVar(&c.when, "time", "", "when the network begins (default: when the first founder comes)")
	flags.StringToStringVar(&c.admins, "admin", nil, "an application that may enrol others, and its public key")
	flags.StringToStringVar(&c.settings, "set", nil, "a setting and its value, such as appeal_window=24h")
	jsonFlag(cmd)
	require(cmd, "name", "admin")
}

// usualConfig returns the settings of a network of this size that has chosen none.
func usualConfig(validators int) hall.Config {
	cfg := hall.DefaultConfig(make([]hall.Member, validators))
	cfg.AppealWindow = 2 * time.Hour // A person needs that, and it leaves a margin against validators that censor.
	return cfg
}

func (c *charterFlags) charter(cmd *cobra.Command, cards []string) (charter founding.Charter, err error) {
	charter = founding.Charter{Name: c.name, Hall: usualConfig(len(cards)), CheckpointEvery: time.Minute}
	if c.when != "" {
		charter.Time, err = time.Parse(time.RFC3339, c.when)
		if err != nil || charter.Time.After(time.Now()) {
			return charter, misused(cmd, errors.New("--time is a moment that has passed, such as 2026-01-02T15:00:00Z"))
		}
	}
	if err := founding.Set(&charter.Hall, c.settings); err != nil {
		return charter, misused(cmd, err)
	}
	for name, text := range c.admins {
		admin, err := founding.Admin(name, text)
		if err != nil {
			return charter, misused(cmd, err)
		}
		charter.Hall.Applications = append(charter.Hall.Applications, admin)
	}
	charter.Cards, err = readCards(cards)
	return charter, err
}

func charterCommand() *cobra.Command {
	var terms charterFlags
	cmd := &cobra.Command{
		Use:   "charter FOLDER CARD... --name NAME --admin APP=KEY",
		Short: "By hand: put the founders' cards and settings into a charter, and print its id",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			charter, err := terms.charter(cmd, args[1:])
			if err != nil {
				return err
			}
			folder, err := founding.Meet(args[0], charter)
			if err != nil {
				return err
			}
			warnOfOutage(cmd.ErrOrStderr(), folder.Ceremony)
			return printerOf(cmd).print(stageOf(folder, nil), func() { fmt.Fprintln(cmd.OutOrStdout(), folder.ID) })
		},
	}
	terms.flags(cmd)
	return cmd
}

func foundStatusCommand() *cobra.Command {
	var genesis string
	cmd := onFolder(&cobra.Command{
		Use:   "status FOLDER",
		Short: "Check all of a ceremony so far, and say who is awaited; anyone can",
	}, func(p printer, folder *founding.Folder) error {
		var missing map[string]string
		switch founded := folder.Round() == founding.Done; {
		case folder.Change != nil:
			return errors.New("this folder holds a change; see: tallyhall change status")
		case !founded && genesis != "":
			return errors.New("there is no genesis until the last round is closed")
		case !founded:
			_, missing = folder.Gather()
		case genesis != "":
			if err := os.WriteFile(genesis, folder.Conclusion().Genesis, 0o644); err != nil {
				return err
			}
		}
		return stageOf(folder, missing).print(p)
	})
	cmd.Flags().StringVar(&genesis, "genesis", "", "write the genesis to this file")
	return cmd
}
