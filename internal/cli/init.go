package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, initCommand) }

func initCommand() *cobra.Command {
	var dir, addr string
	var encrypt bool
	var member hall.Member
	var settings home.Settings
	cmd := &cobra.Command{
		Use:   "init NAME --dir DIR --addr HOST:PORT --family FAMILY",
		Short: "Make a validator's keys, and its public card",
		Long: `Make a validator's keys and settings in DIR. They never leave it. Give the other
operators DIR/NAME.card, and then see: tallyhall found join, or tallyhall change join`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			member.Operator = cmp.Or(member.Operator, args[0])
			founder, err := founding.NewFounder(args[0], member, addr)
			if err := cmp.Or(err, founding.Vacant(dir)); err != nil {
				return err
			}
			if encrypt {
				if err := home.NewVault(dir); err != nil {
					return err
				}
			}
			card, err := founding.Init(dir, founder, settings)
			if err != nil {
				return err
			}
			return printerOf(cmd).print(map[string]string{"card": card}, func() { fmt.Fprintln(cmd.OutOrStdout(), card) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the validator's directory")
	flags.StringVar(&addr, "addr", "", "where its peers will reach it")
	flags.StringVar(&member.Family, "family", "", "the family of its model")
	flags.StringVar(&member.Operator, "operator", "", "who runs it (default NAME)")
	flags.StringVar(&settings.API, "api", "127.0.0.1:7400", "where it will serve the API")
	flags.StringVar(&settings.Metrics, "metrics", "", "where it will serve metrics to Prometheus, such as 127.0.0.1:7401")
	flags.StringVar(&settings.Model.BaseURL, "model-url", "", "the base URL of its model's provider")
	flags.StringVar(&settings.Model.Name, "model", "", "its model's name")
	flags.StringVar(&settings.Model.KeyEnv, "model-key-env", "", "the variable that will hold its model's key")
	flags.StringVar(&settings.Web.Proxy, "proxy", "", "a proxy to fetch pages through")
	flags.StringVar(&settings.Web.Contact, "web-contact", "", "where a site's owner can reach you, such as mailto:ops@example.com; it goes in the User-Agent")
	flags.IntVar(&settings.Slots, "slots", 64, "how many pages its model can read at once")
	// --encrypt protects the keys on a stolen disk. It is off since the node then needs the passphrase to start: give it if you can
	// keep that on another disk. Not measured; the nearest entry is journal/bugs/N4-decrypt-destroys-keys.md.
	flags.BoolVar(&encrypt, "encrypt", false, "encrypt its keys, with the passphrase in the file that $"+home.PassphraseVariable+" names")
	jsonFlag(cmd)
	require(cmd, "dir", "addr", "family")
	return cmd
}
