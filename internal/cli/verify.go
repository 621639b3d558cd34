package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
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
		Short: "Check a saved result, acknowledgement, exported record or audit bundle, offline",
		Long: `Verify checks a question, a receipt or a template, as the API gives it or as --json
prints it, against the network's public key. It also takes a record from export, and works
out every draw, bar and count again. Of what events or watch prints, it checks each value by
itself, and so does not show that none is missing. It talks to no node.
Of a bundle from audit, it shows that no result of the period is missing.
FILE may be - for standard input.

It exits 0 if the file is proved, 3 if what is proved is that the question is
undetermined, and 5 if the file is not proved. It exits 7 for the proof of a question
that was still open, and for a true receipt beside an answer that is only accepted. Of several
values, the first that is not final sets the code. A file that repeats a member, or has one that its kind of reply lacks, is not proved.`,
		Example: "  tallyhall ask kessa-port --wait final --json > result.json\n  tallyhall verify result.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if r.config.PublicKey == "" {
				if err := r.readDev(); err != nil {
					return fmt.Errorf("%w\nto verify with no node, give --network and --public-key, as the network's founders published them", err)
				}
			}
			verifier, err := client.NewVerifier(r.config.Network, r.config.PublicKey)
			if err != nil {
				return exitError{exitUsage, err}
			}
			input, err := openInput(args[0])
			if err != nil {
				return err
			}
			defer input.Close()
			file := bufio.NewReader(input)
			if isBundle(file) {
				return withExitCode(verifyBundle(verifier, file, printerOf(cmd)))
			}
			data, err := io.ReadAll(file)
			if err != nil {
				return err
			}
			all, err := verifyAll(verifier, data)
			if err != nil {
				return withExitCode(err)
			}
			var outcome error
			for _, proved := range all {
				if err := printerOf(cmd).print(proved, func() { proved.tell(cmd.OutOrStdout(), story) }); err != nil {
					return err
				}
				outcome = cmp.Or(outcome, proved.outcome())
			}
			return outcome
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
	Open    *client.Question `json:"open,omitempty"`
	Record  *client.Record   `json:"record,omitempty"`
	older   bool

	hearsay bool // the file also shows an answer that is not final, and so has no proof
}

var errNothingProved = fmt.Errorf("%w: the file has no receipt, and no question that has ended", client.ErrBadProof)

// verifyAll checks each of the replies or events in a file.
func verifyAll(verifier *client.Verifier, file []byte) (all []proved, _ error) {
	if json.Valid(file) || len(bytes.TrimSpace(file)) == 0 {
		p, err := verify(verifier, file)
		return []proved{p}, err
	}
	for values := json.NewDecoder(bytes.NewReader(file)); ; {
		var value json.RawMessage
		if err := values.Decode(&value); err == io.EOF {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("value %d: %w: %w", len(all)+1, client.ErrBadProof, err)
		}
		p, err := verify(verifier, value)
		if err != nil {
			return nil, fmt.Errorf("value %d: %w", len(all)+1, err)
		}
		all = append(all, p)
	}
}

func verifyEvent(verifier *client.Verifier, file []byte) (proved, error) {
	event, err := readPlainly[client.Event](file)
	if err != nil {
		return proved{}, err
	}
	if !event.Type.IsResult() {
		return proved{hearsay: true}, verifier.Event(event)
	}
	return proved{Result: &event.Question}, verifier.Event(event)
}

// verify vouches for one reply, unless its question has two meanings.
func verify(verifier *client.Verifier, file []byte) (proved, error) {
	p, err := verifyReply(verifier, file)
	if q := cmp.Or(p.Result, p.Open); err == nil && q != nil && q.IsAmbiguous() {
		return p, client.ErrAmbiguous
	}
	return p, err
}

// verifyReply checks a file as the one kind of reply that its members say it is.
func verifyReply(verifier *client.Verifier, file []byte) (proved, error) {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(file, &members) // If it is no object, readPlainly says so.
	switch {
	case dossier.Is(file):
		d, err := dossier.Verify(verifier, file)
		if err != nil {
			return proved{}, err
		}
		return proved{Result: &d.Result, Record: d.Record, older: d.Older()}, nil
	case members["type"] != nil && members["question"] != nil:
		return verifyEvent(verifier, file)
	case members["limits"] != nil:
		if _, err := readPlainly[client.Record](file); err != nil {
			return proved{}, err
		}
		return proved{}, BadInput(errors.New("a record as explain prints it has no proof; save it with tallyhall export"))
	case members["id"] != nil:
		return verifyQuestion(verifier, file)
	case members["source"] != nil:
		t, err := readPlainly[client.Template](file)
		if err == nil {
			err = verifier.Template(t)
		}
		return provedReceipt(t.Receipt), err
	}
	a, err := readPlainly[client.Acknowledgement](file)
	if err != nil {
		return proved{}, err
	} else if a.Receipt == nil {
		return proved{}, errNothingProved
	}
	return provedReceipt(a.Receipt), verifier.Receipt(a.Receipt)
}

func verifyQuestion(verifier *client.Verifier, file []byte) (proved, error) {
	q, err := readPlainly[client.Question](file)
	if err == nil && q.Receipt != nil {
		err = verifier.Acknowledgement(q)
	}
	p := proved{Receipt: q.Receipt}
	switch {
	case err != nil:
		return p, err
	case q.Status.Ended():
		q.Receipt, p.Result = nil, q
		return p, verifier.Result(q)
	case q.OpenProof != nil:
		q.Receipt, q.Rounds, q.Tokens, q.Parked, q.WaitsBehind, p.Open = nil, 0, client.Tokens{}, nil, nil, q
		return p, verifier.Open(q)
	case q.Receipt == nil:
		return p, errNothingProved
	}
	p.hearsay = q.Status == client.Accepted || q.Answer != nil || q.Award != 0
	return p, q.CheckOpen()
}

// provedReceipt keeps only the digest of a receipt that does not spell its request out.
func provedReceipt(r *client.Receipt) proved {
	if r != nil && r.Subject == "" {
		r = &client.Receipt{Request: r.Request, Proof: r.Proof}
	}
	return proved{Receipt: r}
}

// outcome is the error that the command ends with, though all its proofs hold.
func (p proved) outcome() error {
	switch {
	case p.Result != nil:
		return withExitCode(undetermined(p.Result))
	case p.Open != nil:
		return exitError{exitHearsay, errors.New("the question in the file had not ended")}
	case p.hearsay:
		return exitError{exitHearsay, errors.New("the answer in the file is one node's word")}
	}
	return nil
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
		explain.Quotes(out, q)
	} else if q := p.Open; q != nil {
		explain.Printf(out, "no result is proved: at height %d, %s on %s was %s", q.OpenProof.Entry.Height, q.ID, q.Contract, explain.Status(q))
	} else if p.Receipt == nil {
		explain.Printf(out, "no result is proved: an event that is no result has no proof")
	} else {
		explain.Printf(out, "no result is proved: a receipt says nothing of a status or an answer")
	}
	if p.older {
		explain.Printf(out, "its record, template and terms are proved too; what was counted under older rules was not worked out again, and what the file shows of each seat's vote there was not checked")
	} else if p.Record != nil {
		explain.Printf(out, "its record, template and terms are proved too; who was drawn, how the votes were counted and the time to appeal were worked out again, and follow the rules")
	}
}
