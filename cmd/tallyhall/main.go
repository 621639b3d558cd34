// Command tallyhall runs a validator, talks to a network, and holds the lab
// that measures one. Run it without arguments for the list of commands.
package main

import (
	"os"

	"github.com/tallyhall/tallyhall/internal/cli"
)

func main() { os.Exit(cli.Main()) }
