package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, verifyCommand) }

func verifyCommand() *cobra.Command {
	var r remote
	var story bool
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a saved result, acknowledgement or exported record, offline",
		Long: `Verify checks a reply of the API, what a command printed with --json, or a record
from export with all its votes, against the network's public key. Of a record, it also
works out every draw, bar and count again. It talks to no node.
FILE may be - for standard input.

It exits 0 if the file is proved, 3 if what is proved is that the question is
undetermined, and 5 if the file is not proved.`,
		Example: "  tallyhall ask kessa-port --wait final --json > result.json\n  tallyhall verify result.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if r.config.PublicKey == "" {
				if err := r.readDev(); err != nil {
					return err
				}
			}
			verifier, err := client.NewVerifier(r.config.Network, r.config.PublicKey)
			if err != nil {
				return exitError{exitUsage, err}
			}
			data, err := readInput(args[0])
			if err != nil {
				return err
			}
			proved, err := verify(verifier, data)
			if err != nil {
				return withExitCode(err)
			}
			if err := printerOf(cmd).print(proved, func() { proved.tell(cmd.OutOrStdout(), story) }); err != nil || proved.Result == nil {
				return err
			}
			return withExitCode(undetermined(proved.Result))
		},
	}
	r.dirFlag(cmd)
	r.trustFlags(cmd)
	cmd.Flags().Bool("json", false, "print what is proved as JSON")
	cmd.Flags().BoolVar(&story, "explain", false, "tell an exported record's story too")
	return cmd
}

// proved is the part of a file that the network vouched for.
type proved struct {
	Receipt *client.Receipt  `json:"receipt,omitempty"`
	Result  *client.Question `json:"result,omitempty"`
	Record  *client.Record   `json:"record,omitempty"`
}

func verify(verifier *client.Verifier, data []byte) (p proved, err error) {
	if dossier.Is(data) {
		d, err := dossier.Verify(verifier, data)
		if err != nil {
			return p, err
		}
		return proved{Result: &d.Result, Record: d.Record}, nil
	}
	var q client.Question
	if err := json.Unmarshal(data, &q); err != nil {
		return p, fmt.Errorf("%w: the file is not a reply of the API: %w", client.ErrBadProof, err)
	}
	switch p.Receipt = q.Receipt; {
	case q.Receipt != nil && q.ID != "":
		err = verifier.Acknowledgement(&q)
	case q.Receipt != nil:
		if err = verifier.Receipt(q.Receipt); q.Receipt.Subject == "" {
			p.Receipt = &client.Receipt{Request: q.Receipt.Request, Proof: q.Receipt.Proof} // only its digest is proved
		}
	case !q.Status.Ended():
		err = fmt.Errorf("%w: the file has no receipt, and no question that has ended", client.ErrBadProof)
	}
	if err == nil && (q.Status.Ended() || q.Proof != nil) {
		q.Receipt, p.Result = nil, &q
		err = verifier.Result(&q)
	}
	return p, err
}

func (p proved) tell(out io.Writer, story bool) {
	if story && p.Record != nil {
		explain.Story(out, p.Record)
		fmt.Fprintln(out)
	}
	switch r := p.Receipt; {
	case r == nil:
	case r.Subject != "":
		explain.Printf(out, "proved at height %d: the network took %s's %s on %s, with key %s %s", r.Proof.Height, r.App, r.Kind, r.Subject, r.Key, r.Body)
	default:
		explain.Printf(out, "proved at height %d: the network took request %s", r.Proof.Height, r.Request)
	}
	if q := p.Result; q != nil {
		explain.Printf(out, "proved at height %d: %s on %s is %s", q.Proof.Height, q.ID, q.Contract, explain.Status(q))
	} else {
		explain.Printf(out, "no result is proved: a receipt says nothing of a status or an answer")
	}
	if p.Record != nil {
		explain.Printf(out, "so is its record, with its template and terms; its draws, bars, commitments, counts and windows were worked out again, and hold")
	}
}
