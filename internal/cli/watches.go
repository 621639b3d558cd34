package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func contractWatchCommand() *cobra.Command {
	var schedule client.Schedule
	cmd := online(&cobra.Command{
		Use:     "watch ID [ARGS]",
		Short:   "Have the network check a policy on a schedule, and claim by itself",
		Example: "  tallyhall contract watch kessa-port --every 1m",
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, s session, args []string) (err error) {
		schedule.Args, err = jsonArgument("ARGS", append(args, "{}")[1])
		if err == nil {
			err = s.Watch(ctx, args[0], schedule)
		}
		if err != nil {
			return err
		}
		sites, unread := s.Sites(ctx, args[0]) // The watch stands, whatever comes of this.
		shown := struct {
			client.Schedule
			Sites []client.SiteRate `json:"sites,omitempty"`
		}{schedule, sites}
		return s.print(shown, func() {
			explain.Printf(s.out, "%s is checked every %s", args[0], schedule.Every)
			for _, site := range sites {
				explain.Printf(s.out, "  %s can carry about %.4g subjects a second (rate %.4g, set by %s)", site.Host, site.Subjects, site.Rate, site.SetBy)
			}
			if unread != nil {
				explain.Printf(s.out, "  what its sites can carry could not be read: %v", unread)
			}
		})
	})
	cmd.Flags().StringVar(&schedule.Every, "every", "1m", "how often, from 5s to 7d")
	return cmd
}

func unwatchCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "unwatch ID",
		Short: "Stop checking a policy",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		if err := s.Unwatch(ctx, args[0]); err != nil {
			return err
		}
		return s.print(map[string]bool{"watched": false}, func() { explain.Printf(s.out, "%s is no longer checked", args[0]) })
	})
}

func watchesCommand() *cobra.Command {
	var failing bool
	cmd := online(&cobra.Command{
		Use:   "watches",
		Short: "List your watches, and how each is doing",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		list := client.WatchList{Watches: []client.Watch{}}
		for w, err := range s.Watches(ctx, failing) {
			if err != nil {
				return err
			}
			list.Watches = append(list.Watches, w)
		}
		return s.print(list, func() {
			for _, w := range list.Watches {
				names := strings.Join(w.Some, ", ")
				if more := w.Policies - len(w.Some); more > 0 {
					names += fmt.Sprintf(" and %d more", more)
				}
				explain.Printf(s.out, "%s: %s; claims opened: %d", names, watchText(&w), w.Claims)
			}
			if len(list.Watches) == 0 {
				explain.Printf(s.out, "there are none")
			}
		})
	})
	cmd.Flags().BoolVar(&failing, "failing", false, "only those whose latest check gave no answer")
	return cmd
}

func watchText(w *client.Watch) string {
	text := "every " + w.Every
	switch {
	case w.Trouble != "":
		return text + ", FAILING: " + w.Trouble
	case w.CheckedAt.IsZero():
		return text + ", first at " + w.NextAt.Format(time.RFC3339)
	}
	text += ", last at " + w.CheckedAt.Format(time.RFC3339)
	if w.Finding == nil {
		return text + ", nothing reported"
	}
	return fmt.Sprintf("%s, found %s", text, w.Finding)
}

func sweepCommand() *cobra.Command {
	var key string
	cmd := online(&cobra.Command{
		Use:     "sweep ID [ARGS]",
		Short:   "Ask every one of your policies that shares this one's subject",
		Example: "  tallyhall contract sweep kessa-port --key storm-7",
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, s session, args []string) error {
		body, err := jsonArgument("ARGS", append(args, "{}")[1])
		if err != nil {
			return err
		}
		key = cmp.Or(key, rand.Text())
		if err := s.StartSweep(ctx, args[0], key, body); err != nil {
			return withKey(err, key)
		}
		sweep, err := s.Sweep(ctx, key)
		for err == nil && !sweep.Done {
			time.Sleep(time.Second / 2)
			sweep, err = s.Sweep(ctx, key)
		}
		if err != nil {
			return fmt.Errorf("%w\nthe sweep goes on; to follow it, run this again with --key %s", err, key)
		}
		return s.print(sweep, func() {
			explain.Printf(s.out, "policies asked: %d, skipped: %d; each question's key is %s/POLICY", sweep.Asked, sweep.Skipped, key)
			if sweep.Skipped > 0 {
				explain.Printf(s.out, "a policy is skipped if its cover ended over 30 days ago, it is quarantined, or it refuses the claim; try tallyhall ask on it")
			}
		})
	})
	cmd.Flags().StringVar(&key, "key", "", "the idempotency key (default random)")
	return cmd
}
