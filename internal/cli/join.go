package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/node/doctor"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// An attendance is one operator's whole part in a founding or a change.
type attendance struct {
	dir  string
	away []string
}

func (a *attendance) flags(cmd *cobra.Command) {
	dirFlag(cmd, &a.dir)
	// --away lets a ceremony end without someone. It is off since that validator then goes unheard: give it once you
	// know that it is away. Not measured; see journal/bugs/N5-absent-holder.md.
	cmd.Flags().StringSliceVar(&a.away, "away", nil, "a validator not to wait for, in the rounds that can do without it")
}

// attend tells standard error whom it is waiting for.
func (a *attendance) attend(cmd *cobra.Command, folder *founding.Folder) (founding.Stepped, error) {
	stepped, err := founding.Attend(cmd.Context(), a.dir, folder, a.away, func(round founding.Round, missing map[string]string) {
		tellMissing(cmd.ErrOrStderr(), fmt.Sprintf("In the round %q", round), missing)
	})
	if errors.Is(err, cmd.Context().Err()) && err != nil {
		err = errors.New("stopped; run the same command again to go on")
	}
	return stepped, err
}

func tellMissing(w io.Writer, when string, missing map[string]string) {
	names := slices.Sorted(maps.Keys(missing))
	for i, name := range names {
		if missing[name] != founding.Silent {
			names[i] += " (" + missing[name] + ")"
		}
	}
	explain.Printf(w, "%s, waiting for %s", when, strings.Join(names, ", "))
}

func foundJoinCommand() *cobra.Command {
	var a attendance
	var terms charterFlags
	cmd := &cobra.Command{
		Use:   "join FOLDER CARD... --dir DIR --name NAME --admin APP=KEY",
		Short: "Do all of your part in a founding, and wait for the others to do theirs",
		Long: `Join founds a network of the validators whose cards it is given, yours included. Every
founder runs it with the same cards and settings, and is refused if another's differ.
It says whom it is waiting for, and ends when DIR is ready to run. It is safe to stop it
and run it again.

Use only cards that you got from their owners: nothing else shows whose a card is.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			charter, err := terms.charter(cmd, args[1:])
			if err != nil {
				return err
			}
			folder, err := founding.Meet(args[0], charter)
			if err != nil {
				return err
			}
			warnOfOutage(cmd.ErrOrStderr(), folder.Ceremony)
			stepped, err := a.attend(cmd, folder)
			if err != nil {
				return err
			}
			p := printerOf(cmd)
			if err := stageOf(folder, nil).print(p); err != nil || p.json {
				return err
			}
			fmt.Fprintln(p.out, afterStep(stepped, a.dir, folder))
			return nil
		},
	}
	a.flags(cmd)
	terms.flags(cmd)
	return cmd
}

func changeJoinCommand() *cobra.Command {
	var a attendance
	var charter string
	cmd := &cobra.Command{
		Use:   "join FOLDER --dir DIR",
		Short: "Agree to a change, do all of your part, and wait until it has begun",
		Long: `Join says all that a change would do, and asks whether you agree. It then does your part,
says whom it is waiting for, and has your node hand the change to the network. It is
safe to stop it and run it again, and it also gives its share to one who missed a change.`,
	}
	a.flags(cmd)
	cmd.Flags().StringVar(&charter, "charter", "", "the id of the charter that you agree to, in place of being asked")
	return onChange(cmd, func(p printer, folder *founding.Folder) error {
		if err := consent(cmd, folder, charter); err != nil {
			return err
		}
		stepped, err := a.attend(cmd, folder)
		if err != nil {
			return err
		}
		outcome := afterStep(stepped, a.dir, folder)
		if h := stepped.Home; h != nil && h.First.Number < folder.Change.Epoch {
			if outcome, err = a.begin(cmd, folder); err != nil {
				return err
			}
		}
		return p.print(stageOf(folder, nil), func() { fmt.Fprintln(p.out, outcome) })
	})
}

func consent(cmd *cobra.Command, folder *founding.Folder, charter string) error {
	describeChange(cmd.ErrOrStderr(), folder.Ceremony)
	switch {
	case charter == folder.ID:
		return nil
	case charter != "":
		return fmt.Errorf("the folder holds the charter %s, not the one that you agreed to", folder.ID)
	}
	fmt.Fprint(cmd.ErrOrStderr(), "Check each new key with its owner. Type yes to agree: ")
	if answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n'); strings.TrimSpace(answer) != "yes" {
		return fmt.Errorf("you did not agree; to agree without being asked, give --charter %s", folder.ID)
	}
	return nil
}

// handInTries last a minute. A node takes no commands while it starts, as it does afresh from a snapshot.
const handInTries = 120

// begin has this operator's node hand in a signed change, once the newcomers are running.
func (a *attendance) begin(cmd *cobra.Command, folder *founding.Folder) (outcome string, _ error) {
	ctx := cmd.Context()
	_, err := control.Call[int](ctx, a.dir, control.Rules, nil)
	if errors.Is(err, control.ErrNotRunning) {
		return fmt.Sprintf("%s is ready for epoch %d. Its node is not running. If that epoch has not begun, an operator whose node is running must put the change on the log.", a.dir, folder.Change.Epoch), nil
	}
	if err := a.awaitNewcomers(ctx, cmd.ErrOrStderr(), folder); err != nil {
		return "", err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "The change is signed. Waiting for the log to take it.")
	number, err := control.Call[uint64](ctx, a.dir, control.HandIn, folder.Document())
	for tries := 0; errors.Is(err, control.ErrNoAnswer) && tries < handInTries && ctx.Err() == nil; tries++ {
		time.Sleep(time.Second / 2)
		number, err = control.Call[uint64](ctx, a.dir, control.HandIn, folder.Document())
	}
	return fmt.Sprintf("Epoch %d has begun. Your node needs no restart.", number), err
}

// awaitNewcomers matters because the log can spare fewer of the others until they vote.
func (a *attendance) awaitNewcomers(ctx context.Context, w io.Writer, folder *founding.Folder) error {
	h, err := home.Load(a.dir)
	if err != nil {
		return err
	}
	for told := 0; ; {
		if begun, _, _ := h.Epochs(); uint64(len(begun)) > folder.Change.Epoch {
			return nil
		}
		missing := map[string]string{}
		for _, card := range slices.Concat(folder.Change.Add, folder.Change.Replace) {
			if !slices.Contains(a.away, card.Name) && isAwaited(ctx, folder, card) {
				missing[card.Name] = "its node does not answer at " + card.Addr
			}
		}
		if len(missing) == 0 {
			return nil
		} else if len(missing) != told {
			told = len(missing)
			tellMissing(w, "Before putting the change on the log", missing)
		}
		select {
		case <-time.After(time.Second / 2):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// isAwaited reports whether a card's node has yet to start, and can. It cannot while the node that it replaces has its address.
func isAwaited(ctx context.Context, folder *founding.Folder, card founding.Card) bool {
	before := folder.History.Chain.Last()
	for _, v := range before.Members() {
		if founding.NameOf(before, v) == card.Name && doctor.Greet(ctx, card.Addr, before.Validators[v].Key) == nil {
			return false
		}
	}
	return doctor.Greet(ctx, card.Addr, card.Key) != nil
}
