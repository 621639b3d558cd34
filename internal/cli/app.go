package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, appCommand) }

func appCommand() *cobra.Command {
	return parent("app", "Enrol and list applications, rotate their keys, and see and cap their spending",
		appKeygenCommand(), appEnrolCommand(), appListCommand(), appShowCommand(), appRotateCommand(), appKeepersCommand(),
		appSpendingCommand(), appCapCommand())
}

func appKeygenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new private key to FILE, and print its public key",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			public, err := writeNewKey(args[0])
			if err != nil {
				return err
			}
			p := printerOf(cmd)
			return p.print(map[string]string{"public_key": public}, func() { fmt.Fprintln(p.out, public) })
		},
	}
	jsonFlag(cmd)
	return cmd
}

// writeNewKey returns the public key in hexadecimal. It overwrites no file.
func writeNewKey(name string) (string, error) {
	public, private, _ := ed25519.GenerateKey(nil) // It never fails.
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "%x\n", private.Seed())
	return hex.EncodeToString(public), errors.Join(err, file.Sync(), file.Close())
}

func appRotateCommand() *cobra.Command {
	var revoke bool
	cmd := online(&cobra.Command{
		Use:   "rotate NEW-FILE",
		Short: "Make a key to replace the one in use, with the same scopes",
		Long: `Rotate writes a new key to NEW-FILE and lets it sign. The old key works too until
it is revoked, so that your servers can change over one at a time.`,
		Example: "  tallyhall app rotate acme-2.key --app acme --key-file acme.key",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		account, err := s.Account(ctx)
		if err != nil {
			return err
		}
		old, next := account.Key, account.Key
		next.Name = "rotated-" + time.Now().UTC().Format("20060102-150405")
		if next.PublicKey, err = writeNewKey(args[0]); err != nil {
			return err
		}
		if err := s.AddKey(ctx, next); err != nil {
			return err
		}
		if revoke {
			if err := s.RevokeKey(ctx, old.PublicKey); err != nil {
				return fmt.Errorf("the key in %s signs, but so does the old one: %w", args[0], err)
			}
		}
		return s.print(map[string]any{"key": next, "old": old, "revoked": revoke}, func() {
			explain.Printf(s.out, "the key in %s signs for %s", args[0], account.App)
			if !revoke {
				explain.Printf(s.out, "once nothing uses the old one: tallyhall token revoke %s", old.PublicKey)
				return
			}
			explain.Printf(s.out, "the old one is revoked, but not the keys and tokens that were made with it")
			explain.Printf(s.out, "if it leaked, revoke those that you do not know: tallyhall token list --app %s --key-file %s", account.App, args[0])
		})
	})
	// --revoke stops a stolen key at once, so give it after a leak. It is off so that programs with the old key go on
	// working meanwhile. Not measured; the nearest entry is journal/first-day.md.
	cmd.Flags().BoolVar(&revoke, "revoke", false, "end the old key at once, as after a leak")
	return cmd
}

func appShowCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "show",
		Short: "Say whose credentials these are, and what they may do",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		account, err := s.Account(ctx)
		if err != nil {
			return err
		}
		return table(s.printer, each([]*client.Account{account}), []string{"APP", "ADMIN", "KEEPERS", "KEY", "SCOPES", "EXPIRES"}, func(a *client.Account) []any {
			return []any{a.App, a.Admin, a.Keepers, a.Key.Name, strings.Join(a.Key.Scopes, ","), a.Key.ExpiresAt}
		})
	})
}

func appListCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "list",
		Short: "As an admin, list the applications",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		return table(s.printer, s.Applications(ctx), []string{"NAME", "ADMIN", "ALLOWANCE"}, func(a client.Application) []any {
			return []any{a.Name, a.Admin, a.Allowance}
		})
	})
}

func appKeepersCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:     "keepers VALIDATOR...",
		Short:   "Name the validators, by number, that keep the statements made on your contracts",
		Example: "  tallyhall app keepers 0 3 5",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, s session, args []string) (err error) {
		keepers := make([]int, len(args))
		for i, arg := range args {
			if keepers[i], err = strconv.Atoi(arg); err != nil {
				return exitError{exitUsage, fmt.Errorf("%q is not a validator's number", arg)}
			}
		}
		if err := s.SetKeepers(ctx, keepers...); err != nil {
			return err
		}
		return s.print(client.Keepers{Keepers: keepers}, func() { explain.Printf(s.out, "statements are kept by validators %s", strings.Join(args, ", ")) })
	})
}

func appEnrolCommand() *cobra.Command {
	var app client.Application
	cmd := online(&cobra.Command{
		Use:     "enrol NAME PUBLIC-KEY",
		Short:   "As an admin, let another application sign requests",
		Example: "  tallyhall app enrol acme $(tallyhall app keygen acme.key)\n  tallyhall contract publish my.yaml --app acme --key-file acme.key",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, args []string) (err error) {
		app.Name = args[0]
		if app.Key, err = hex.DecodeString(args[1]); err != nil {
			return exitError{exitUsage, errors.New("PUBLIC-KEY is hexadecimal, as `tallyhall app keygen` prints it")}
		}
		if err := s.Enrol(ctx, app); err != nil {
			return err
		}
		return s.print(app, func() { explain.Printf(s.out, "enrolled %s", app.Name) })
	})
	cmd.Flags().IntVar(&app.Allowance, "allowance", 60, "appeals that it may lose in an hour")
	// --admin lets it enrol others. It is off since a thief of its key could too: give it only to whoever
	// runs enrolment. Not measured; see journal/membership.md.
	cmd.Flags().BoolVar(&app.Admin, "admin", false, "let it enrol others")
	return cmd
}
