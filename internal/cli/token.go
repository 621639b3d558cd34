package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, tokenCommand) }

func tokenCommand() *cobra.Command {
	return parent("token", "Make, list and revoke an application's tokens and keys",
		tokenCreateCommand(), tokenListCommand(), tokenRevokeCommand(), tokenHolderCommand())
}

func tokenCreateCommand() *cobra.Command {
	var scopes []string
	var life time.Duration
	var limit client.Limit
	var limited bool
	cmd := online(&cobra.Command{
		Use:     "create NAME",
		Short:   "Make a token and print it; no node learns it, so it cannot be shown again",
		Example: "  export TALLYHALL_TOKEN=$(tallyhall token create claims-desk --scope read,appeal --expires 720h)",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		var expires time.Time
		if life != 0 {
			expires = time.Now().Add(life).UTC().Truncate(time.Millisecond)
		}
		account, err := s.Account(ctx)
		if err != nil {
			return err
		}
		if own := account.Key.ExpiresAt; !own.IsZero() && expires.After(own) {
			expires = own
		}
		var token string
		var key client.Key
		if limited {
			token, key, err = s.NewLimitedToken(ctx, args[0], limit, expires)
		} else {
			token, key, err = s.NewToken(ctx, args[0], scopes, expires)
		}
		if err != nil {
			return err
		}
		return s.print(struct {
			client.Key
			Token string `json:"token"`
		}{key, token}, func() { fmt.Fprintln(s.out, token) })
	})
	cmd.Flags().StringSliceVar(&scopes, "scope", []string{"read"}, "what it may do: "+strings.Join(client.AllScopes(), ", "))
	cmd.Flags().DurationVar(&life, "expires", 90*24*time.Hour, "how long it lasts, if the key that makes it does; 0 for ever")
	cmd.Flags().StringVar(&limit.Template, "template", "", "let it read only the policies on any version of this template")
	cmd.Flags().StringVar(&limit.Prefix, "prefix", "", "let it read only the policies whose ids begin so")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		limited = cmd.Flags().Changed("template") || cmd.Flags().Changed("prefix") // An empty one must not give the whole book.
		if limited && !slices.Equal(scopes, []string{"read"}) {
			return BadInput(errors.New("a token with --template or --prefix can only read"))
		}
		return nil
	}
	return cmd
}

func tokenListCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "list",
		Short: "List the tokens and keys that may sign now",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		keys, err := s.Keys(ctx)
		if err != nil {
			return err
		}
		return table(s.printer, each(keys), []string{"NAME", "SCOPES", "EXPIRES", "PUBLIC KEY", "POLICIES"}, func(k client.Key) []any {
			policies := "all"
			if k.Limit != nil {
				policies = k.Limit.String()
			}
			return []any{k.Name, strings.Join(k.Scopes, ","), k.ExpiresAt, k.PublicKey, policies}
		})
	})
}

func tokenRevokeCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "revoke NAME|PUBLIC-KEY",
		Short: "End a token or a key, at every node",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		if public, err := hex.DecodeString(args[0]); err == nil && len(public) == ed25519.PublicKeySize {
			return s.revoke(ctx, client.Key{PublicKey: hex.EncodeToString(public)})
		}
		keys, err := s.Keys(ctx)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(k client.Key) bool { return k.Name != args[0] })
		if len(keys) != 1 {
			return fmt.Errorf("%d keys go by %q; `tallyhall token list` gives their public keys", len(keys), args[0])
		}
		return s.revoke(ctx, keys[0])
	})
}

func (s session) revoke(ctx context.Context, key client.Key) error {
	if err := s.RevokeKey(ctx, key.PublicKey); err != nil {
		return err
	}
	return s.print(key, func() { explain.Printf(s.out, "revoked %s", cmp.Or(key.Name, key.PublicKey)) })
}

func tokenHolderCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "holder",
		Short: "Make a token for a policy's holder, and the public key to put in the policy",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			public, token := client.NewHolder()
			p := printerOf(cmd)
			return p.print(map[string]string{"public_key": public, "token": token}, func() {
				fmt.Fprintf(p.out, "for the policy  --holder %s\nfor its holder  %s\n", public, token)
			})
		},
	}
	jsonFlag(cmd)
	return cmd
}
