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
	cmd := parent("found", "Found a network together with other operators", charterCommand(), stepCommand(new([]string)), closeCommand(), mendCommand(), foundStatusCommand())
	cmd.Long = `Found a network through a FOLDER that all its operators can read and write.

One of them writes the charter. In each of four rounds every founder runs step, and
then one runs close. A last step makes a validator ready to run. See docs/OPERATING.md.`
	return cmd
}

func charterCommand() *cobra.Command {
	charter := founding.Charter{CheckpointEvery: time.Minute}
	var when string
	var admins map[string]string
	var window time.Duration
	cmd := &cobra.Command{
		Use:   "charter FOLDER CARD... --name NAME --time TIME --admin APP=KEY",
		Short: "Put the founders' cards and settings into a charter; the same ones always give the same",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if charter.Time, err = time.Parse(time.RFC3339, when); err != nil || charter.Time.After(time.Now()) {
				return misused(cmd, errors.New("--time is a moment that has passed, such as 2026-01-02T15:00:00Z"))
			}
			charter.Hall = hall.DefaultConfig(make([]hall.Member, len(args[1:])))
			charter.Hall.AppealWindow = window
			for name, text := range admins {
				admin, err := founding.Admin(name, text)
				if err != nil {
					return misused(cmd, err)
				}
				charter.Hall.Applications = append(charter.Hall.Applications, admin)
			}
			if charter.Cards, err = readCards(args[1:]); err != nil {
				return err
			}
			folder, err := founding.Convene(args[0], charter)
			if err != nil {
				return err
			}
			return printerOf(cmd).print(stageOf(folder, nil), func() { fmt.Fprintln(cmd.OutOrStdout(), folder.ID) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&charter.Name, "name", "", "the network's name")
	flags.StringVar(&when, "time", "", "when the network begins; choose it once all the cards are in")
	flags.StringToStringVar(&admins, "admin", nil, "an application that may enrol others, and its public key")
	flags.DurationVar(&window, "appeal-window", hall.DefaultConfig(nil).AppealWindow, "how long an outcome is open to appeal")
	jsonFlag(cmd)
	require(cmd, "name", "time", "admin")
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
