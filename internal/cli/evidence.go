package cli

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

func init() { register(groupRun, evidenceCommand) }

func evidenceCommand() *cobra.Command {
	var genesisFile, dir string
	cmd := &cobra.Command{
		Use:   "evidence FILE",
		Short: "Check, offline, that a validator signed twice at one step of the log",
		Long: `A node that sees a validator sign for two blocks at one step of the log saves both
signatures in its evidence folder. This command checks such a file.

The network's genesis.json is enough to show that a key signed twice. To hold that against
a validator takes an up-to-date validator's directory: the key may have been replaced,
or a recovery may have allowed it to sign again.

It exits 0 if the file proves a double signature, and 5 if it does not.`,
		Example: "  tallyhall evidence node/evidence/validator-7-9f86d081.json --dir node",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var h *home.Home
			genesis, err := os.ReadFile(genesisFile)
			if dir != "" {
				if h, err = home.Load(dir); err == nil {
					genesis, err = h.GenesisFile()
				}
			}
			if err != nil {
				return exitError{exitUsage, err}
			}
			evidence, err := readInput(args[0])
			if err != nil {
				return err
			}
			finding, err := checkEvidence(genesis, evidence, h)
			if err != nil {
				return withExitCode(fmt.Errorf("%w: %w", client.ErrBadProof, err))
			}
			return printerOf(cmd).print(finding, func() {
				explain.Printf(cmd.OutOrStdout(), "proved: %s signed twice, for different blocks, at %s", finding.Signer, finding.Step)
			})
		},
	}
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "the network's genesis.json")
	cmd.Flags().StringVar(&dir, "dir", "", "a validator's directory, in place of the genesis")
	cmd.Flags().Bool("json", false, "print what is proved as JSON")
	cmd.MarkFlagsOneRequired("genesis", "dir")
	cmd.MarkFlagsMutuallyExclusive("genesis", "dir")
	return cmd
}

// A doubleSignature is what a file of evidence proves.
type doubleSignature struct {
	Signer string `json:"signer"`
	Key    []byte `json:"key"`
	Step   string `json:"step"`
}

// checkEvidence names a validator only if it is given a home, which knows of changes and recoveries.
func checkEvidence(genesisFile, evidenceFile []byte, h *home.Home) (*doubleSignature, error) {
	genesis, network, err := home.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	var evidence order.DoubleSignature
	if err := json.Unmarshal(evidenceFile, &evidence); err != nil {
		return nil, fmt.Errorf("the file is not evidence: %w", err)
	}
	log := order.Config{Network: network.String(), Genesis: genesis.Time}
	if evidence.Log != log.LogID() {
		return nil, fmt.Errorf("the file is not about network %s", network)
	}
	step, err := evidence.Verify()
	if err != nil {
		return nil, err
	}
	signer := "the key " + base64.StdEncoding.EncodeToString(evidence.Key)
	if h != nil {
		signer, err = blame(evidence, h)
	}
	return &doubleSignature{signer, evidence.Key, step}, err
}

func blame(evidence order.DoubleSignature, h *home.Home) (validator string, _ error) {
	log, err := node.LogConfig(h)
	if err != nil {
		return "", err
	}
	if excused, err := evidence.Excused(log); err != nil {
		return "", err
	} else if excused {
		return "", errors.New("one message is from before a recovery, and the other from after it")
	}
	epochs, _, err := h.Epochs()
	if err != nil {
		return "", err
	}
	number := slices.IndexFunc(epochs.Last().Keys(), func(key ed25519.PublicKey) bool { return key.Equal(evidence.Key) })
	if number < 0 {
		return "", fmt.Errorf("the key is no validator's in epoch %d, so whoever has it can sign what it likes", epochs.Last().Number)
	}
	return fmt.Sprint("validator ", number), nil
}
