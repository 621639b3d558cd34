// Command tallyhall runs a validator, and talks to a network.
// Run it without arguments for the list of commands.
package main

import (
	"os"

	"github.com/tallyhall/tallyhall/internal/cli"
)

func main() { os.Exit(cli.Main()) }
