package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
)

// A shell must not hang on a network that is down.
const completionLimit = 2 * time.Second

// completeArgs completes a command's first argument from the network, going by
// what its usage line calls it.
func (r *remote) completeArgs(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	usage := strings.Fields(cmd.Use)[1:]
	if len(usage) == 0 || len(args) >= len(usage) && !strings.HasSuffix(cmd.Use, "...") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	name := usage[min(len(args), len(usage)-1)]
	if strings.Contains(name, "FILE") {
		return nil, cobra.ShellCompDirectiveDefault
	}
	c, err := r.connect(io.Discard)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), completionLimit)
	defer cancel()

	var known []string
	switch {
	case name == "CONTRACT", name == "ID" && cmd.Parent().Name() == "contract":
		known = contractsLike(ctx, c, typed)
	case name == "ID":
		for _, q := range glances(ctx, c) {
			known = append(known, cobra.CompletionWithDesc(q.ID, string(q.Status)+" on "+q.Contract))
		}
	}
	return offer(known, typed), cobra.ShellCompDirectiveNoFileComp
}

func glances(ctx context.Context, c *client.Client) []client.Glance {
	o, err := c.Overview(ctx)
	if err != nil {
		return nil
	}
	return append(o.Oldest, o.Latest...)
}

func contractsLike(ctx context.Context, c *client.Client, typed string) (ids []string) {
	if typed == "" {
		for _, q := range glances(ctx, c) {
			ids = append(ids, q.Contract)
		}
	} else if found, err := c.Search(ctx, typed); err == nil {
		ids = found.Contracts
	}
	return ids
}

// offer drops repeats, and whatever a node made up that a shell could misread.
func offer(known []string, typed string) (offered []string) {
	odd := func(r rune) bool {
		return r != '\t' && (r < ' ' || r > '~' || strings.ContainsRune("$`\\\"';&|<>()*?![]{}", r))
	}
	seen := map[string]bool{}
	for _, word := range known {
		if strings.HasPrefix(word, typed) && !seen[word] && !strings.ContainsFunc(word, odd) {
			seen[word], offered = true, append(offered, word)
		}
	}
	return offered
}

// flagChoices are the values of flags that mean the same on every command.
var flagChoices = map[string][]string{
	"wait":    {"accepted", "heard", "final"},
	"scope":   client.AllScopes(),
	"outcome": {"awarded", "denied", "unresolved", "inconclusive"},
}

// completeFlags teaches a command, and those under it, the values of its flags.
func completeFlags(cmd *cobra.Command) {
	// A flag that this command lacks is the only error, and needs no completion.
	for name, choices := range flagChoices {
		_ = cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
	}
	_ = cmd.MarkFlagDirname("dir")
	_ = cmd.MarkFlagFilename("scenario", "yaml")
	for _, child := range cmd.Commands() {
		completeFlags(child)
	}
}
