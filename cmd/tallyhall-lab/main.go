// Command tallyhall-lab measures a network, attacks it, and checks its promises.
// Run it without arguments for the list of commands.
package main

import (
	"os"

	"github.com/tallyhall/tallyhall/internal/lab/command"
)

func main() { os.Exit(command.Main()) }
