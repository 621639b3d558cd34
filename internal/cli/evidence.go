package cli

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

func init() { register(groupRun, evidenceCommand) }

func evidenceCommand() *cobra.Command {
	var genesisFile string
	cmd := &cobra.Command{
		Use:   "evidence FILE",
		Short: "Check, offline, that a validator signed twice at one step of the log",
		Long: `A node that sees a validator sign for two blocks at one step of the log saves both
signatures in its evidence folder. This command checks such a file, and needs
nothing but the network's genesis.json.

It exits 0 if the file proves a double signature, and 5 if it does not.`,
		Example: "  tallyhall evidence node/evidence/validator-7-9f86d081.json --genesis node/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			genesis, err := os.ReadFile(genesisFile)
			if err != nil {
				return exitError{exitUsage, err}
			}
			evidence, err := readInput(args[0])
			if err != nil {
				return err
			}
			finding, err := checkEvidence(genesis, evidence)
			if err != nil {
				return withExitCode(fmt.Errorf("%w: %w", client.ErrBadProof, err))
			}
			return printerOf(cmd).print(finding, func() {
				explain.Printf(cmd.OutOrStdout(), "proved: %s signed twice, for different blocks, at %s", finding.Signer, finding.Step)
			})
		},
	}
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "the network's genesis.json")
	cmd.Flags().Bool("json", false, "print what is proved as JSON")
	require(cmd, "genesis")
	return cmd
}

// A doubleSignature is what a file of evidence proves.
type doubleSignature struct {
	Signer string `json:"signer"`
	Key    []byte `json:"key"`
	Step   string `json:"step"`
}

func checkEvidence(genesisFile, evidenceFile []byte) (*doubleSignature, error) {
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
	signer := fmt.Sprintf("the key %s, which is no founder's,", base64.StdEncoding.EncodeToString(evidence.Key))
	for number, key := range genesis.Keys() {
		if key.Equal(evidence.Key) {
			signer = fmt.Sprint("validator ", number)
		}
	}
	return &doubleSignature{signer, evidence.Key, step}, nil
}
