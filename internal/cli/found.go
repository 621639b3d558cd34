package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, initCommand, foundCommand) }

func initCommand() *cobra.Command {
	var dir, addr string
	var member hall.Member
	var settings home.Settings
	var output func() session
	cmd := &cobra.Command{
		Use:   "init NAME --dir DIR --addr HOST:PORT --family FAMILY",
		Short: "Make a validator's keys, and its public card",
		Long: `Make a validator's keys and settings in DIR. They never leave it. Give the other
operators DIR/NAME.card, and then see: tallyhall found, or tallyhall change`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			member.Operator = cmp.Or(member.Operator, args[0])
			founder, err := founding.NewFounder(args[0], member, addr)
			if err != nil {
				return err
			}
			card, err := founding.Init(dir, founder, settings)
			if err != nil {
				return err
			}
			return output().print(map[string]string{"card": card}, func() { fmt.Fprintln(cmd.OutOrStdout(), card) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the validator's directory")
	flags.StringVar(&addr, "addr", "", "where its peers will reach it")
	flags.StringVar(&member.Family, "family", "", "the family of its model")
	flags.StringVar(&member.Operator, "operator", "", "who runs it (default NAME)")
	flags.StringVar(&settings.API, "api", "127.0.0.1:7400", "where it will serve the API")
	flags.StringVar(&settings.Model.BaseURL, "model-url", "", "the base URL of its model's provider")
	flags.StringVar(&settings.Model.Name, "model", "", "its model's name")
	flags.StringVar(&settings.Model.KeyEnv, "model-key-env", "", "the variable that will hold its model's key")
	flags.StringVar(&settings.Web.Proxy, "proxy", "", "a proxy to fetch pages through")
	flags.IntVar(&settings.Slots, "slots", 64, "how many pages its model can read at once")
	output = printing(cmd)
	require(cmd, "dir", "addr", "family")
	return cmd
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func foundCommand() *cobra.Command {
	cmd := parent("found", "Found a network together with other operators", charterCommand(), stepCommand(new([]string)), closeCommand(), mendCommand(), foundStatusCommand())
	cmd.Long = `Found a network through a FOLDER that all its operators can read and write.

One of them writes the charter. In each of four rounds every founder runs step, and
then one runs close. A last step makes a validator ready to run. See docs/OPERATING.md.`
	return cmd
}

func charterCommand() *cobra.Command {
	charter := founding.Charter{CheckpointEvery: time.Minute}
	var when, rulesName string
	var admins map[string]string
	var window time.Duration
	var output func() session
	cmd := &cobra.Command{
		Use:   "charter FOLDER CARD... --name NAME --time TIME --admin APP=KEY",
		Short: "Put the founders' cards and terms into a charter; the same ones always give the same",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if charter.Time, err = time.Parse(time.RFC3339, when); err != nil || charter.Time.After(time.Now()) {
				return misused(cmd, errors.New("--time is a moment that has passed, such as 2026-01-02T15:00:00Z"))
			}
			rules, err := hall.RulesNamed(rulesName)
			if err != nil {
				return misused(cmd, err)
			}
			charter.Hall = hall.DefaultConfig(make([]hall.Member, len(args[1:])), rules)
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
			return output().print(stageOf(folder, nil), func() { fmt.Fprintln(cmd.OutOrStdout(), folder.ID) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&charter.Name, "name", "", "the network's name")
	flags.StringVar(&when, "time", "", "when the network begins; choose it once all the cards are in")
	flags.StringToStringVar(&admins, "admin", nil, "an application that may enrol others, and its public key")
	flags.StringVar(&rulesName, "rules", hall.DefaultRules, "ladder or plain")
	flags.DurationVar(&window, "appeal-window", hall.DefaultConfig(nil, hall.Rules{}).AppealWindow, "how long an outcome is open to appeal")
	output = printing(cmd)
	require(cmd, "name", "time", "admin")
	return cmd
}

// asOperator makes a command that uses a validator's secrets. It insists on the
// charter's id, since anyone who can write to the folder could swap the charter.
func asOperator(cmd *cobra.Command, run func(s session, dir string, folder *founding.Folder) error) *cobra.Command {
	var dir, charter string
	cmd.Flags().StringVar(&dir, "dir", "", "the validator's directory")
	cmd.Flags().StringVar(&charter, "charter", "", "the id of the charter that you agree to, as charter or propose prints it")
	require(cmd, "dir", "charter")
	return onFolder(cmd, func(s session, folder *founding.Folder) error {
		if folder.ID != charter {
			return fmt.Errorf("the folder holds the charter %s, not the one that you agreed to", folder.ID)
		}
		return run(s, dir, folder)
	})
}

func onFolder(cmd *cobra.Command, run func(session, *founding.Folder) error) *cobra.Command {
	output := printing(cmd)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		folder, err := founding.Open(args[0])
		if err != nil {
			return err
		}
		return run(output(), folder)
	}
	return cmd
}

// printing gives a command --json.
func printing(cmd *cobra.Command) func() session {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return func() session { return session{out: cmd.OutOrStdout(), json: *asJSON} }
}

func stepCommand(away *[]string) *cobra.Command {
	return asOperator(&cobra.Command{
		Use:   "step FOLDER --dir DIR --charter ID",
		Short: "Speak in the open round; after the last, give DIR its share and make it ready to run",
	}, func(s session, dir string, folder *founding.Folder) error {
		stepped, err := founding.Step(dir, folder, *away...)
		if err != nil {
			return err
		}
		return s.print(stageOf(folder, nil), func() {
			if folder.Change != nil && folder.Round() == founding.Dealing {
				describeChange(s.out, folder.Ceremony)
			}
			fmt.Fprintln(s.out, afterStep(stepped, dir, folder))
		})
	})
}

func afterStep(stepped founding.Stepped, dir string, folder *founding.Folder) string {
	switch h := stepped.Home; {
	case stepped.Spoke:
		return fmt.Sprintf("Posted for the round %q. Step again once it is closed.", folder.Round())
	case folder.Round() != founding.Done:
		return fmt.Sprintf("%s has no say in the round %q. Step again once it is closed.", stepped.Name, folder.Round())
	case h == nil:
		return fmt.Sprintf("These keys leave with epoch %d. Keep the node running until it stops by itself, and then destroy %s and its backups.", folder.Change.Epoch, dir)
	case h.First.Digest != folder.Outcome().Epoch.Digest:
		return fmt.Sprintf("%s holds its share of epoch %d. Its node needs no restart.", stepped.Name, folder.Change.Epoch)
	case folder.Change != nil:
		return fmt.Sprintf("This is validator %d of the network %s. Run it now, and it will wait for epoch %d:\n  tallyhall node --dir %s", h.Settings.Self, h.Network, folder.Change.Epoch, dir)
	default:
		return fmt.Sprintf("This is validator %d of the network %s. Run it with:\n  tallyhall node --dir %s", h.Settings.Self, h.Network, dir)
	}
}

func mendCommand() *cobra.Command {
	var holder string
	var helpers []string
	cmd := asOperator(&cobra.Command{
		Use:   "mend FOLDER --dir DIR --charter ID --for NAME --helpers NAME,...",
		Short: "Help a validator that was absent and cheated to its share; this gives away nothing",
	}, func(s session, dir string, folder *founding.Folder) error {
		if err := founding.Mend(dir, folder, holder, helpers); err != nil {
			return err
		}
		return s.print(stageOf(folder, nil), func() { fmt.Fprintf(s.out, "Posted. Once all the helpers have, %s can step again.\n", holder) })
	})
	cmd.Flags().StringVar(&holder, "for", "", "the validator that has no share")
	cmd.Flags().StringSliceVar(&helpers, "helpers", nil, "the smallest majority of the validators, you included; all give the same list")
	require(cmd, "for", "helpers")
	return cmd
}

func closeCommand() *cobra.Command {
	return onFolder(&cobra.Command{
		Use:   "close FOLDER",
		Short: "End the open round with the messages that have come; one person does this",
	}, func(s session, folder *founding.Folder) error {
		minutes, missing := folder.Gather()
		if err := folder.Close(minutes); err != nil {
			return err
		}
		return stageOf(folder, missing).print(s)
	})
}

func foundStatusCommand() *cobra.Command {
	var genesis string
	cmd := onFolder(&cobra.Command{
		Use:   "status FOLDER",
		Short: "Check all of a ceremony so far, and say who is awaited; anyone can",
	}, func(s session, folder *founding.Folder) error {
		var missing map[string]string
		switch founded := folder.Round() == founding.Done; {
		case folder.Change != nil:
			return errors.New("this folder holds a change; see: tallyhall change status")
		case !founded && genesis != "":
			return errors.New("there is no genesis until the last round is closed")
		case !founded:
			_, missing = folder.Gather()
		case genesis != "":
			if err := os.WriteFile(genesis, folder.Outcome().Genesis, 0o644); err != nil {
				return err
			}
		}
		return stageOf(folder, missing).print(s)
	})
	cmd.Flags().StringVar(&genesis, "genesis", "", "write the genesis to this file")
	return cmd
}

// A stage is how far a founding or a change has come.
type stage struct {
	Charter   string            `json:"charter"`
	Round     string            `json:"round"`              // the one that is open
	Missing   map[string]string `json:"missing,omitempty"`  // why, by validator
	LeftOut   map[string]string `json:"left_out,omitempty"` // the same, of deals
	Network   string            `json:"network,omitempty"`
	PublicKey string            `json:"public_key,omitempty"`
	Epoch     uint64            `json:"epoch,omitempty"` // that a change has signed
}

func stageOf(folder *founding.Folder, missing map[string]string) stage {
	p := stage{Charter: folder.ID, Round: folder.Round().String(), Missing: missing}
	if o := folder.Outcome(); folder.Round() == founding.Done {
		p.LeftOut, p.Network, p.PublicKey = o.LeftOut, o.Network.String(), o.PublicKey.String()
		p.Epoch = o.Epoch.Number
	}
	return p
}

func (p stage) print(s session) error {
	return s.print(p, func() {
		fmt.Fprintf(s.out, "charter     %s\n", p.Charter)
		printReasons(s.out, "missing", p.Missing)
		printReasons(s.out, "left out", p.LeftOut)
		if p.Network == "" {
			fmt.Fprintf(s.out, "open round  %s\n", p.Round)
		} else if p.Epoch > 0 {
			fmt.Fprintf(s.out, "signed      epoch %d, which begins once anyone hands it in with: tallyhall change submit\n", p.Epoch)
		} else {
			fmt.Fprintf(s.out, "network     %s\npublic key  %s\n", p.Network, p.PublicKey)
		}
	})
}

func printReasons(w io.Writer, heading string, reasons map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(reasons)) {
		explain.Printf(w, "%-11s %s: %s", heading, name, reasons[name])
	}
}
