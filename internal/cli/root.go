// Package cli holds the commands of the tallyhall binary. They parse flags and
// print; the work is done elsewhere.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// The headings under which help lists commands.
const (
	groupUse = "use"
	groupRun = "run"
)

// commands makes every command, by heading. Each file registers its own.
var commands = map[string][]func() *cobra.Command{}

func register(group string, command ...func() *cobra.Command) {
	commands[group] = append(commands[group], command...)
}

// Main runs the command line of tallyhall, and returns the exit code.
func Main() int { return Run(root()) }

// Run runs a program's command line and returns the exit code. A command's
// context ends at the first SIGINT or SIGTERM; a second one kills the program.
func Run(program *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	setManners(program)
	err := program.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprint(os.Stderr, program.Name(), ": ")
	for line := range strings.SplitSeq(err.Error(), "\n") {
		explain.Printf(os.Stderr, "%s", line) // It may quote a node.
	}
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return 1
}

func root() *cobra.Command {
	root := &cobra.Command{
		Use:     "tallyhall",
		Version: version(),
		Short:   "One final answer to a judgment question, that no single model, source or operator decided",
		Long: `Tallyhall gives one final answer to a judgment question, that no single model,
source or operator decided. To see it work, run: tallyhall demo`,
	}
	for _, group := range []*cobra.Group{
		{ID: groupUse, Title: "Use a network:"},
		{ID: groupRun, Title: "Run one:"},
	} {
		root.AddGroup(group)
		for _, build := range commands[group.ID] {
			command := build()
			command.GroupID = group.ID
			root.AddCommand(command)
		}
	}
	return root
}

// setManners gives a program's commands one way to suggest, complete and refuse.
func setManners(program *cobra.Command) {
	program.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		if near := cmd.SuggestionsFor(args[0]); len(near) > 0 {
			return fmt.Errorf("unknown command %q; did you mean %s?", args[0], strings.Join(near, " or "))
		}
		return fmt.Errorf("unknown command %q", args[0])
	}
	// Cobra makes these checks later, where they would exit with 1.
	program.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups()); err != nil {
			return misused(cmd, err)
		}
		return nil
	}
	program.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	program.SilenceUsage, program.SilenceErrors, program.SuggestionsMinimumDistance = true, true, 2
	program.SetFlagErrorFunc(misused)
	markMisuse(program)
	completeFlags(program)
}

// parent makes a command that only holds others.
func parent(name, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: namesAChild,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(children...)
	return cmd
}

// namesAChild refuses a word that is none of a parent's commands, and lists those.
func namesAChild(cmd *cobra.Command, args []string) error {
	err := cobra.NoArgs(cmd, args)
	if err == nil {
		return nil
	}
	var names []string
	for _, child := range cmd.Commands() {
		if child.IsAvailableCommand() {
			names = append(names, child.Name())
		}
	}
	return fmt.Errorf("%w; use one of: %s", err, strings.Join(names, ", "))
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}
