package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, appCommand) }

func appCommand() *cobra.Command {
	return parent("app", "Make an application's key, and enrol it", appKeygenCommand(), appEnrolCommand())
}

func appKeygenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new private key to FILE, and print its public key",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			public, private, err := ed25519.GenerateKey(nil)
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(file, "%x\n", private.Seed())
			if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
				return err
			}
			p := printerOf(cmd)
			return p.print(map[string]string{"public_key": hex.EncodeToString(public)}, func() { fmt.Fprintf(p.out, "%x\n", public) })
		},
	}
	jsonFlag(cmd)
	return cmd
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
	cmd.Flags().BoolVar(&app.Admin, "admin", false, "let it enrol others")
	return cmd
}
