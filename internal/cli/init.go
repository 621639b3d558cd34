package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, initCommand) }

func initCommand() *cobra.Command {
	var dir, addr, parameters string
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
			if err := completeModel(&settings.Model, parameters); err != nil {
				return misused(cmd, err)
			}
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
	flags.StringVar(&settings.API, "api", home.DefaultAPI, "where it will serve the API")
	flags.StringVar(&settings.Metrics, "metrics", "", "where it will serve metrics to Prometheus, such as 127.0.0.1:7401")
	flags.StringVar(&settings.Model.BaseURL, "model-url", "", "the base URL of its model's provider")
	flags.StringVar(&settings.Model.Name, "model", "", "its model's name")
	flags.StringVar(&settings.Model.KeyEnv, "model-key-env", "", "the variable that will hold its model's key")
	flags.StringVar(&settings.Model.KeyHeader, "model-key-header", "", "the header that takes the bare key, such as api-key (default: it is a bearer token)")
	flags.StringVar(&settings.Model.Protocol, "model-protocol", "", "openai or anthropic (default openai)")
	flags.DurationVar((*time.Duration)(&settings.Model.Timeout), "model-timeout", 0, "how long a call may take (default: learned from the provider's replies)")
	flags.IntVar(&settings.Model.MaxTokens, "model-max-tokens", 0, "the most tokens of a reply, thinking included (default: the provider's)")
	flags.IntVar(&settings.Model.ContextTokens, "model-context-tokens", 0, "the size of its model's context (default: asked of the server, or probed)")
	flags.IntVar(&settings.Model.RequestsPerMinute, "model-requests-per-minute", 0, "the most calls to make (default: as many as the provider takes)")
	flags.IntVar(&settings.Model.TokensPerMinute, "model-tokens-per-minute", 0, "the most tokens to send (default: as many as the provider takes)")
	flags.StringVar(&parameters, "model-parameters", "", `a JSON object to lay over each request, such as {"temperature": 0}`)
	flags.StringVar(&settings.Web.Proxy, "proxy", "", "a proxy to fetch pages through")
	flags.StringVar(&settings.Web.Contact, "web-contact", "", "where a site's owner can reach you, such as mailto:ops@example.com; it goes in the User-Agent")
	flags.IntVar(&settings.Slots, "slots", home.DefaultSlots, "the most calls that its model may be sent at once; it learns how many its provider can take")
	// --encrypt protects the keys on a stolen disk. It is off since the node then needs the passphrase to start: give it if you can
	// keep that on another disk. Not measured; the nearest entry is journal/bugs/N4-decrypt-destroys-keys.md.
	flags.BoolVar(&encrypt, "encrypt", false, "encrypt its keys, with the passphrase in the file that $"+home.PassphraseVariable+" names")
	jsonFlag(cmd)
	require(cmd, "dir", "addr", "family")
	return cmd
}

// completeModel adds the parameters, and checks what has been given. The provider may be named later, and the key is not needed until the node runs.
func completeModel(cfg *model.Config, parameters string) error {
	if parameters != "" && json.Unmarshal([]byte(parameters), &cfg.Parameters) != nil {
		return errors.New(`--model-parameters is a JSON object, such as {"temperature": 0}`)
	}
	trial := *cfg
	trial.BaseURL, trial.Name, trial.KeyEnv = cmp.Or(cfg.BaseURL, "http://provider.example"), cmp.Or(cfg.Name, "any"), ""
	client, err := model.New(trial)
	if err == nil {
		client.Close()
	}
	return err
}
