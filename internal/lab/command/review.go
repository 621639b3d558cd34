package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/lab/outside"
)

const transcriptFile = "transcript.jsonl.zst"

func reviewCommand() *cobra.Command {
	var dir, only string
	var validators, rate int
	cmd := &cobra.Command{
		Use:   "review",
		Short: "Record plain HTTP clients while validators fail, and check every promise from outside",
		Long: `Found a network on this machine, and put it under load for about nine minutes
while its validators are killed, paused, cut off, and given old or empty disks,
and while they join, leave and change their keys amid such faults. Then
check all that the clients sent and got back against each promise.

The subcommands do the same on separate machines, where the faults are yours to cause.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if validators < 4 || rate < 1 {
				return cli.BadInput(errors.New("it takes at least 4 validators, and a claim a second"))
			}
			chosen, err := regexp.Compile(only)
			if err != nil {
				return cli.BadInput(err)
			}
			if dir == "" {
				if dir, err = os.MkdirTemp("", "tallyhall-review"); err != nil {
					return err
				}
			}
			t, err := outside.Locally(cmd.Context(), dir, validators, rate, chosen, progress(cmd))
			return errors.Join(err, keepAndJudge(cmd, t, dir))
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "a new directory for the validators and the transcript (default: a temporary one, which is kept)")
	cmd.Flags().StringVar(&only, "only", "", "cause only the faults whose names match this regular expression, such as epoch")
	cmd.Flags().IntVar(&validators, "validators", 10, "how many validators to run")
	cmd.Flags().IntVar(&rate, "rate", 50, "claims a second")
	cmd.PersistentFlags().Bool("json", false, "print the verdict as JSON, and all else on standard error")
	cmd.AddCommand(reviewFoundCommand(), reviewRecordCommand(), reviewCheckCommand())
	return cmd
}

// hostFlags describe a network on separate machines, and must be the same on each.
func hostFlags(cmd *cobra.Command) func() outside.Network {
	hosts := cmd.Flags().StringSlice("hosts", nil, "the validators' machines, in order")
	port := cmd.Flags().Int("port", 7400, "of each validator's API; its peers use the next")
	world := cmd.Flags().String("world", "", "host:port of the machine that records")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("hosts"), cmd.MarkFlagRequired("world")))
	return func() outside.Network { return outside.OnHosts(*hosts, *port, "http://"+*world) }
}

func reviewFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found --hosts A,B,… --world HOST:PORT --validator N --dir DIR",
		Short: "Write DIR/nodeN for the node command, with keys that are no secret",
		Args:  cobra.NoArgs,
	}
	network := hostFlags(cmd)
	validator := cmd.Flags().Int("validator", 0, "this machine's place among the hosts")
	dir := cmd.Flags().String("dir", ".", "where to write")
	cmd.RunE = func(*cobra.Command, []string) error {
		_, err := network().Found(*dir, *validator)
		return err
	}
	return cmd
}

func reviewRecordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record --hosts A,B,… --world HOST:PORT",
		Short: "Serve the world, put a new network under load, and check the transcript",
		Args:  cobra.NoArgs,
	}
	network := hostFlags(cmd)
	lasts := cmd.Flags().Duration("for", 5*time.Minute, "how long to make claims; heal every fault by then")
	rate := cmd.Flags().Uint("rate", 50, "claims a second")
	dir := cmd.Flags().String("dir", ".", "where to write the transcript")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		listener, err := net.Listen("tcp", outside.AnyInterface(cmd.Flag("world").Value.String()))
		if err != nil {
			return err
		}
		defer listener.Close()
		t, err := network().Record(cmd.Context(), listener, outside.Run{
			Rate: max(1, int(*rate)), Progress: progress(cmd),
			During: func(ctx context.Context) error {
				select {
				case <-time.After(*lasts):
				case <-ctx.Done():
				}
				return ctx.Err()
			},
		})
		return errors.Join(err, keepAndJudge(cmd, t, *dir))
	}
	return cmd
}

func reviewCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check FILE",
		Short: "Check a transcript again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := outside.Load(args[0])
			if err != nil {
				return err
			}
			return judgeTranscript(cmd, t)
		},
	}
}

// keepAndJudge also takes the transcript of a run that failed, if it has one.
func keepAndJudge(cmd *cobra.Command, t *outside.Transcript, dir string) error {
	if t == nil {
		return nil
	}
	file := filepath.Join(dir, transcriptFile)
	fmt.Fprintf(progress(cmd), "%d exchanges are in %s\n", len(t.Exchanges), file)
	return errors.Join(t.Save(file), judgeTranscript(cmd, t))
}

func judgeTranscript(cmd *cobra.Command, t *outside.Transcript) error {
	verdict, err := outside.Check(t)
	if err != nil {
		return err
	}

	err = printResult(cmd, verdict, func() { verdict.Print(cmd.OutOrStdout()) })
	if !verdict.Clean() {
		return errors.New("a promise was broken, or never put to the test")
	}
	return err
}

// progress keeps what is not the verdict out of the way of its JSON.
func progress(cmd *cobra.Command) io.Writer {
	if wantsJSON(cmd) {
		return cmd.ErrOrStderr()
	}
	return cmd.OutOrStdout()
}
