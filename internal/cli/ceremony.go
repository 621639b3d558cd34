package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/founding"
)

// These commands serve a founding and a change alike.

func stepCommand() *cobra.Command {
	return asOperator(&cobra.Command{
		Use:   "step FOLDER --dir DIR --charter ID",
		Short: "By hand: speak in the open round; after the last, give DIR its share and make it ready to run",
	}, func(p printer, dir string, folder *founding.Folder) error {
		stepped, err := founding.Step(dir, folder)
		if err != nil {
			return err
		}
		return p.print(stageOf(folder, nil), func() {
			if folder.Change != nil && (folder.Round() == founding.Dealing || !folder.Change.Reshares()) {
				describeChange(p.out, folder.Ceremony)
			}
			fmt.Fprintln(p.out, afterStep(stepped, dir, folder))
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
	case folder.Change != nil && !folder.Change.Reshares():
		return fmt.Sprintf("Epoch %d is signed, and leaves every share as it is.", folder.Change.Epoch)
	case h.First.Digest != folder.Conclusion().Epoch.Digest:
		return fmt.Sprintf("%s holds its share of epoch %d. Its node needs no restart.", stepped.Name, folder.Change.Epoch)
	case folder.Change != nil:
		return fmt.Sprintf("This is validator %d of the network %s. Run it now, and it will wait for epoch %d:\n  tallyhall node --dir %s", h.Settings.Self, h.Network, folder.Change.Epoch, dir)
	default:
		return fmt.Sprintf("This is validator %d of the network %s. Run it with:\n  tallyhall node --dir %s", h.Settings.Self, h.Network, dir)
	}
}

func closeCommand() *cobra.Command {
	return onFolder(&cobra.Command{
		Use:   "close FOLDER",
		Short: "By hand: end the open round with the messages that have come; one person does this",
	}, func(p printer, folder *founding.Folder) error {
		minutes, missing := folder.Gather()
		if err := folder.Close(minutes); err != nil {
			return err
		}
		return stageOf(folder, missing).print(p)
	})
}

func mendCommand() *cobra.Command {
	var holder string
	var helpers []string
	cmd := asOperator(&cobra.Command{
		Use:   "mend FOLDER --dir DIR --charter ID --for NAME --helpers NAME,...",
		Short: "Help a validator that was absent and cheated to its share; this gives away nothing",
	}, func(p printer, dir string, folder *founding.Folder) error {
		if err := founding.Mend(dir, folder, holder, helpers); err != nil {
			return err
		}
		return p.print(stageOf(folder, nil), func() { fmt.Fprintf(p.out, "Posted. Once all the helpers have, %s can step again.\n", holder) })
	})
	cmd.Flags().StringVar(&holder, "for", "", "the validator that has no share")
	cmd.Flags().StringSliceVar(&helpers, "helpers", nil, "the smallest majority of the validators, you included; all give the same list")
	require(cmd, "for", "helpers")
	return cmd
}

// asOperator makes a command that uses a validator's secrets. It insists on the
// charter's id, since anyone who can write to the folder could swap the charter.
func asOperator(cmd *cobra.Command, run func(p printer, dir string, folder *founding.Folder) error) *cobra.Command {
	var dir, charter string
	cmd.Flags().StringVar(&dir, "dir", "", "the validator's directory")
	cmd.Flags().StringVar(&charter, "charter", "", "the id of the charter that you agree to, as charter or propose prints it")
	require(cmd, "dir", "charter")
	return onFolder(cmd, func(p printer, folder *founding.Folder) error {
		if folder.ID != charter {
			return fmt.Errorf("the folder holds the charter %s, not the one that you agreed to", folder.ID)
		}
		return run(p, dir, folder)
	})
}

func onFolder(cmd *cobra.Command, run func(printer, *founding.Folder) error) *cobra.Command {
	jsonFlag(cmd)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		folder, err := founding.Open(args[0])
		if err != nil {
			return err
		}
		return run(printerOf(cmd), folder)
	}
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
	st := stage{Charter: folder.ID, Round: folder.Round().String(), Missing: missing}
	if o := folder.Conclusion(); folder.Round() == founding.Done {
		st.LeftOut, st.Network, st.PublicKey = o.LeftOut, o.Network.String(), o.PublicKey.String()
		st.Epoch = o.Epoch.Number
	}
	return st
}

func (st stage) print(p printer) error {
	return p.print(st, func() {
		fmt.Fprintf(p.out, "charter     %s\n", st.Charter)
		printReasons(p.out, "missing", st.Missing)
		printReasons(p.out, "left out", st.LeftOut)
		if st.Network == "" {
			fmt.Fprintf(p.out, "open round  %s\n", st.Round)
		} else if st.Epoch > 0 {
			fmt.Fprintf(p.out, "signed      epoch %d. If a node's status does not show it yet, anyone can hand it in with: tallyhall change submit\n", st.Epoch)
		} else {
			fmt.Fprintf(p.out, "network     %s\npublic key  %s\n", st.Network, st.PublicKey)
		}
	})
}

func warnOfOutage(w io.Writer, c *founding.Ceremony) {
	if warning := c.OutageWarning(); warning != "" {
		explain.Printf(w, "Warning: %s", warning)
	}
}

func printReasons(w io.Writer, heading string, reasons map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(reasons)) {
		explain.Printf(w, "%-11s %s: %s", heading, name, reasons[name])
	}
}

func readCards(paths []string) (cards []founding.Card, _ error) {
	for _, path := range paths {
		card, err := founding.ReadCard(path)
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}
