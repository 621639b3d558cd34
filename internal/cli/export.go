package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, exportCommand) }

func exportCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "export ID [FILE]",
		Short: "Save a question's whole record as one file that verifies offline",
		Long: `Export waits for a question to end, and writes its result, proof, rounds, passages
and votes to FILE, or to standard output, with its template, its terms and the seals
of its draws. An undetermined question exports too.

Each seat has the name of its model. A payout or an appeal also has the prompts and
the text of the pages behind its passages.`,
		Example: "  tallyhall export 3f9c… claim.json\n  tallyhall verify claim.json --explain",
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, s session, args []string) error {
		q, err := s.Wait(ctx, args[0], client.UntilFinal)
		if q == nil {
			return err
		}
		d, err := s.dossier(ctx, q)
		if err != nil {
			return err
		}
		if n := d.Lacking(); n > 0 {
			fmt.Fprintf(os.Stderr, "tallyhall: %d of its %d transcripts could not be found, so the file has only their digests; a later export may have them\n", n, len(d.Transcripts))
		}
		file, err := json.MarshalIndent(d, "", "  ")
		if err != nil {
			return err
		}
		if file = append(file, '\n'); len(args) == 1 {
			_, err := s.out.Write(file)
			return err
		}
		if err := os.WriteFile(args[1], file, 0o644); err != nil {
			return err
		}
		return s.print(map[string]string{"id": q.ID, "file": args[1]}, func() { explain.Printf(s.out, "wrote %s", args[1]) })
	})
}

// dossier fetches an ended question's whole record, and checks it if the network's key is known.
// It must be that of this very result, since one that a recovery has undone keeps its proof.
func (s session) dossier(ctx context.Context, q *client.Question) (*dossier.Dossier, error) {
	file, err := s.Export(ctx, q.ID, func(verifier *client.Verifier, file []byte) error {
		if verifier == nil {
			return nil
		}
		d, err := dossier.Verify(verifier, file)
		if err == nil && (d.Result.ID != q.ID || d.Result.RecordDigest != q.RecordDigest || !d.Result.EndedAt.Equal(q.EndedAt)) {
			return fmt.Errorf("%w: the file is not that of the result that stands", client.ErrBadProof)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	d := new(dossier.Dossier)
	return d, json.Unmarshal(file, d)
}
