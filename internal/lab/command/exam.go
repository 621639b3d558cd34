package command

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/lab/exam"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
)

type examFlags struct{ questions, models, replies, prompts string }

func examCommand() *cobra.Command {
	var f examFlags
	cmd := &cobra.Command{
		Use:   "exam CORPUS",
		Short: "Score how validators judge labelled questions on real news",
		Long: `Score how validators judge labelled questions on real news. CORPUS is the folder
that has the pages. It exits with 1 if a question ends wrongly, or waits for a reply.

A panel of models can sit it. So can a reader with no API: each prompt that has no
reply is written to the folder of prompts as NAME.txt. Save the reply to it as
NAME.json in the folder of replies, and run this again until no prompt is left.`,
		Example: `  tallyhall-lab exam corpus --models panel.yaml
  tallyhall-lab exam corpus --replies replies --prompts prompts`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.questions, "questions", "", "a `FILE` of questions, one JSON object a line (default: the 40 that are built in)")
	flags.StringVar(&f.models, "models", "", "a `FILE` that lists a panel of models, as for contract try")
	flags.StringVar(&f.replies, "replies", "", "the `FOLDER` of saved replies")
	flags.StringVar(&f.prompts, "prompts", "", "the `FOLDER` to which prompts with no reply are written")
	flags.Bool("json", false, "print JSON, with every reading")
	cmd.MarkFlagsOneRequired("models", "replies")
	cmd.MarkFlagsMutuallyExclusive("models", "replies")
	cmd.MarkFlagsRequiredTogether("replies", "prompts")
	return cmd
}

func (f *examFlags) run(cmd *cobra.Command, corpus string) error {
	e, questions, err := f.load(corpus)
	if err != nil {
		return cli.BadInput(err)
	}
	var marks []exam.Mark
	for _, q := range questions {
		m, err := e.Sit(cmd.Context(), q)
		if err != nil {
			return cmp.Or(cmd.Context().Err(), cli.BadInput(fmt.Errorf("%s: %w", q.ID, err)))
		}
		m.Print(progress(cmd))
		marks = append(marks, m)
	}
	unanswered, score := 0, exam.ScoreOf(marks)
	if e.Replies != nil {
		if unanswered, err = e.Replies.WriteUnanswered(f.prompts); err != nil {
			return err
		}
	}
	err = printResult(cmd, map[string]any{"marks": marks, "score": score, "unanswered": unanswered}, func() {
		score.Print(cmd.OutOrStdout())
		if unanswered > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "prompts with no reply, in %s: %d\n", f.prompts, unanswered)
		}
	})
	return cmp.Or(err, score.Err())
}

func (f *examFlags) load(corpus string) (e exam.Exam, questions []exam.Question, err error) {
	if _, err := os.ReadDir(corpus); err != nil {
		return e, nil, err
	}
	e.Corpus = os.DirFS(corpus)
	source := exam.Questions
	if f.questions != "" {
		if source, err = os.ReadFile(f.questions); err != nil {
			return e, nil, err
		}
	}
	if questions, err = exam.ParseQuestions(source); err != nil {
		return e, nil, fmt.Errorf("%s: %w", f.questions, err)
	}
	if f.replies != "" {
		e.Replies = &exam.Replies{Folder: os.DirFS(f.replies)}
		return e, questions, os.MkdirAll(f.replies, 0o755)
	}
	if source, err = os.ReadFile(f.models); err != nil {
		return e, nil, err
	}
	if e.Panel, err = trial.ParsePanel(source); err != nil {
		return e, nil, fmt.Errorf("%s: %w", f.models, err)
	}
	if len(e.Panel) < 2 {
		err = errors.New("a panel needs two members or more; give one model copies: 2")
	}
	return e, questions, err
}
