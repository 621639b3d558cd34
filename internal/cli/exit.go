package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
)

// What commands exit with, besides 0 and 1.
const (
	exitUsage        = 2
	exitUndetermined = 3
	exitRefused      = 4
	exitNotProved    = 5
	exitRemoved      = 6 // tells a supervisor not to start the node again
	exitHearsay      = 7 // of verify: the receipt holds, and the answer beside it has no proof
)

// exitCodes ends the help of every command that uses a network.
const exitCodes = `
Exit codes: 0 done, 1 failed or timed out, 2 bad usage, 3 the question is
undetermined, 4 the network refused, 5 a proof does not hold.`

// An exitError ends the program with a code other than 1.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func withExitCode(err error) error {
	switch status := client.StatusCode(err); {
	case errors.Is(err, client.ErrUndetermined):
		return exitError{exitUndetermined, err}
	case errors.Is(err, client.ErrBadProof):
		return exitError{exitNotProved, err}
	case errors.Is(err, client.ErrUnsendable):
		return BadInput(err)
	case status >= 400 && status < 500, client.ErrorCode(err) == client.CodeUnverified:
		return exitError{exitRefused, err}
	}
	return err
}

// BadInput makes err end the program with the exit code of bad usage.
func BadInput(err error) error { return exitError{exitUsage, err} }

func misused(cmd *cobra.Command, err error) error {
	return exitError{exitUsage, fmt.Errorf("%w\nusage: %s", err, cmd.UseLine())}
}

// markMisuse gives wrong arguments the same exit code as wrong flags.
func markMisuse(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return misused(cmd, err)
			}
			return nil
		}
	}
	for _, child := range cmd.Commands() {
		markMisuse(child)
	}
}
