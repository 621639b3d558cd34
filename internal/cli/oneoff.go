package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// oneOffFlags are those of ask that make a question with no contract.
type oneOffFlags struct {
	client.OneOff
	used bool
}

func (f *oneOffFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Question, "question", "", "a one-off question, in plain words; the command waits for its end")
	flags.StringArrayVar(&f.Sources, "source", nil, "a page that answers it; end the address with #sha256=HEX to take only those bytes")
	flags.StringVar(&f.Answer, "answer", "", "its kind of answer: bool, choice or number (default bool, or choice with --choice)")
	flags.StringArrayVar(&f.Choices, "choice", nil, "one of its choices; give two or more")
	flags.StringVar(&f.Unit, "unit", "", "the unit of its number, such as hours")
	flags.StringVar(&f.Within, "within", "", "by how much readings of its number may differ, such as 2 or 5% (default 0)")
	flags.IntVar(&f.Quorum, "quorum", 0, "how many of its sites must report the answer (default most)")
	flags.StringVar(&f.Reads, "reads", "", "work, if its source is itself the thing to be judged (default reports)")
	flags.StringVar(&f.Own, "own", "", "a CSS selector for its sources' own text (default the article)")
	flags.StringVar(&f.Ignore, "ignore", "", "a CSS selector for their comments and adverts")
	flags.StringVar(&f.AppealWindow, "appeal-window", "", "how long it can be appealed, and so waits to be final (default 1s, or with --appellant the network's)")
	flags.StringVar(&f.Patience, "patience", "", "how long it waits for a source that cannot be read (default 30s)")
	flags.StringArrayVar(&f.Appellants, "appellant", nil, "another application that may read it and appeal")
	flags.BoolVar(&f.Public, "public", false, "let anyone read it")
}

// checkArgs tells the two kinds of question apart, and refuses a mixture.
func (f *oneOffFlags) checkArgs(cmd *cobra.Command, args []string) error {
	given := cmd.Flags().Changed
	f.used = slices.ContainsFunc([]string{"question", "source", "answer", "choice", "unit", "within", "quorum", "reads", "own", "ignore", "appeal-window", "patience", "appellant", "public"}, given)
	switch {
	case !given("question") && len(args) > 0 && strings.Contains(args[0], " "):
		return errors.New("that is no contract's id; to ask it as a one-off question, use --question TEXT --source URL")
	case !f.used:
		return cobra.RangeArgs(1, 2)(cmd, args)
	case !given("question") || !given("source"):
		return errors.New("a one-off question needs --question TEXT and at least one --source URL")
	case given("statement") || given("link"):
		return errors.New("a one-off question has no --statement or --link; name each of its pages with --source")
	}
	return nil
}

// ask takes any plain arguments for further sources, as in --source URL URL.
func (f *oneOffFlags) ask(ctx context.Context, s session, key, metadata string, sources []string, wait waitFlag, notices io.Writer) error {
	f.Sources = append(f.Sources, sources...)
	if f.Choices != nil {
		f.Answer = cmp.Or(f.Answer, "choice")
	}
	f.Answer, wait.until = cmp.Or(f.Answer, "bool"), cmp.Or(wait.until, client.UntilFinal)
	q, err := s.AskOneOff(ctx, key, f.OneOff, client.WithMetadata([]byte(metadata)))
	if err != nil {
		return withKey(err, key)
	}
	if wait.until == client.UntilFinal {
		if heard, _ := s.Wait(ctx, q.ID, client.UntilAccepted); heard != nil { // Any fault shows again in the next wait.
			tellOfWindow(notices, heard, time.Now())
		}
	}
	return s.show(ctx, q, wait)
}

// tellOfWindow says why a question that has its answer is not final yet, if that will take long enough to wonder.
func tellOfWindow(w io.Writer, q *client.Question, now time.Time) {
	const noticeable = 3 * time.Second
	left := q.AppealableUntil.Sub(now)
	if q.Status != client.Accepted || left < noticeable {
		return
	}
	explain.Printf(w, "The answer so far is %s. It can be appealed for %s more, so it will not be final before %s.",
		q.Answer, left.Round(time.Second), q.AppealableUntil.Format(time.RFC3339))
	explain.Printf(w, "You may stop this command, and later run: tallyhall show %s --wait final", q.ID)
	explain.Printf(w, "For a shorter wait, ask a new question with --appeal-window 1s.")
}
