// Package cli holds the commands of the tallyhall binary, one to a file. They
// parse flags and print; the work is done elsewhere.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The headings under which help lists commands.
const (
	groupUse = "use"
	groupRun = "run"
	groupLab = "lab"
)

// commands makes every command, by heading. Each file registers its own.
var commands = map[string][]func() *cobra.Command{}

func register(group string, command ...func() *cobra.Command) {
	commands[group] = append(commands[group], command...)
}

// An exitError ends the program with a code other than 1.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

// Main runs the command line and returns the exit code. A command's context
// ends at the first SIGINT or SIGTERM; a second one kills the program.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	err := root().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "tallyhall:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return 1
}

func root() *cobra.Command {
	root := &cobra.Command{
		Use:   "tallyhall",
		Short: "One final answer to a judgment question, that no single model, source or operator decided",
		Long: `Tallyhall gives one final answer to a judgment question, that no single model,
source or operator decided. To see it work, run: tallyhall demo`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return exitError{2, fmt.Errorf("%w; see %s --help", err, cmd.CommandPath())}
	})
	for _, group := range []*cobra.Group{
		{ID: groupUse, Title: "Use a network:"},
		{ID: groupRun, Title: "Run one:"},
		{ID: groupLab, Title: "Measure and check one:"},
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
