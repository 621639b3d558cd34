package cli

import (
	"context"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, exportCommand) }

func exportCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "export ID [FILE]",
		Short: "Save a question's whole record as one file that verifies offline",
		Long: `Export waits for a question to end, and writes its result, proof, rounds, passages
and votes to FILE, or to standard output. An undetermined question exports too.`,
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

// dossier builds an ended question's record from the bytes that were sealed.
func (s session) dossier(ctx context.Context, q *client.Question) (*dossier.Dossier, error) {
	told, err := s.Record(ctx, q.ID)
	if err != nil {
		return nil, err
	}
	encoded, err := s.EncodedRecord(ctx, q)
	if err != nil {
		return nil, err
	}
	return dossier.New(q.Proof, encoded, view.Cited(told))
}
