package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
	"github.com/tallyhall/tallyhall/internal/web"
)

// Where a template's cases and pages are, in its directory.
const (
	casesDir = "cases"
	pagesDir = "pages"
)

type tryFlags struct {
	pageFlags
	cases, models string
	stubs         int
	least         float64
	verbose       bool
	price         trial.Price
	plan          trial.Plan
	every         string
}

func contractTryCommand() *cobra.Command {
	var f tryFlags
	cmd := &cobra.Command{
		Use:   "try FILE",
		Short: "Try a template on a panel of models and saved pages, with no network",
		Long: `Try puts each of a template's cases to a panel of models. Every member reads the
pages and answers as a validator would. It shows how often they
would agree, and which field splits them. It gives the outcome (awarded, denied or
unresolved) and the ruling's note. A case may give a period of cover.

It then predicts what a question, and a month of watching, would cost on a network.
Give your prices for a million tokens to see that in money.

The stub models only match words. They show that a template runs, and what its
rules make of small differences. Use --models to learn whether its question is clear.

It exits 0 if every case ends as expected, and 1 if not.`,
		Example: "  tallyhall contract try examples/inspection_score.yaml\n  tallyhall contract try mine.yaml --models panel.yaml --fetch -v\n" +
			"  tallyhall contract try mine.yaml --input-price 1 --output-price 5 --every 10m --changes 4",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.try(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.cases, "cases", "", "the cases to try (default cases/FILE, beside FILE)")
	f.add(cmd)
	// --models shows how real models read your template, so give it before you publish one. It is off since they
	// need keys and cost money. Not measured; see journal/authors.md.
	flags.StringVar(&f.models, "models", "", "a YAML list of real models, to use in place of the stubs")
	flags.IntVar(&f.stubs, "stubs", 7, "how many stub models")
	flags.Float64Var(&f.least, "agreement", 0.8, "the share of votes that must agree, or a case is split")
	flags.BoolVarP(&f.verbose, "verbose", "v", false, "show the prompt, each page's text, and each reading of it")
	priceFlags(cmd, &f.price)
	flags.IntVar(&f.plan.Validators, "validators", 400, "the size of the network to predict costs for")
	flags.StringVar(&f.every, "every", "1m", "how often a watch would check")
	flags.Float64Var(&f.plan.Changes, "changes", 1, "how often in a day the text of a watched subject's pages changes")
	jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("models", "stubs")
	return cmd
}

func (f *tryFlags) try(cmd *cobra.Command, file string) error {
	t, err := f.prepare(cmd, file)
	if err != nil {
		return err
	}
	cases, err := parseFile(cmp.Or(f.cases, filepath.Join(filepath.Dir(file), casesDir, filepath.Base(file))), trial.ParseCases)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w\na template is tried on a file of cases; `tallyhall contract new` writes one to start from", err)
	} else if err != nil {
		return err
	}
	p := printerOf(cmd)
	var results []trial.Result
	failed := 0
	for _, c := range cases {
		r := t.Run(cmd.Context(), c)
		if err := cmd.Context().Err(); err != nil {
			return err
		}
		if results = append(results, r); !r.Passed {
			failed++
		}
		if !p.json {
			r.Tell(p.out, f.verbose)
		}
	}
	summarise := func() {
		trial.Summarise(p.out, results)
		t.Plan.Tell(p.out, results)
	}
	if err := p.print(results, summarise); err != nil || failed == 0 {
		return err
	}
	return fmt.Errorf("%d of %d cases did not end as expected; -v shows what the models saw", failed, len(cases))
}

func (f *tryFlags) prepare(cmd *cobra.Command, file string) (t trial.Trial, err error) {
	if t.Template, err = parseFile(file, contract.Parse); err != nil {
		return t, err
	}
	for _, warning := range contract.Lint(t.Template) {
		explain.Printf(cmd.ErrOrStderr(), "%s: warning: %s", file, warning)
	}
	t.Panel, t.Least = trial.Stubs(min(max(f.stubs, 0), 1000)), f.least
	if f.models != "" {
		if t.Panel, err = parseFile(f.models, trial.ParsePanel); err != nil {
			return t, err
		}
	}
	if len(t.Panel) < 2 {
		return t, misused(cmd, errors.New("a panel needs two members or more; give one model copies: 3"))
	}
	for i := range t.Panel {
		t.Panel[i].Price = cmp.Or(t.Panel[i].Price, f.price)
	}
	t.Plan, err = f.checkedPlan()
	if err != nil {
		return t, misused(cmd, err)
	}
	t.Web, err = f.web(cmd.Context(), file)
	return t, err
}

// pageFlags say where a command with no network gets its pages.
type pageFlags struct {
	pages string
	fetch bool
}

func (f *pageFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.pages, "pages", "", "the saved pages, as HOST/PATH.html (default pages, beside FILE)")
	// --fetch saves you gathering pages by hand, so give it for a new case. It is off so that a trial is repeatable, and
	// calls no site. Not measured; the nearest entry is journal/authors.md.
	flags.BoolVar(&f.fetch, "fetch", false, "fetch pages that are not saved yet, and save them")
}

func (f *pageFlags) web(ctx context.Context, template string) (runner.Web, error) {
	dir := cmp.Or(f.pages, filepath.Join(filepath.Dir(template), pagesDir))
	if !f.fetch {
		return saved.Pages{os.DirFS(dir)}, nil
	}
	fetcher, err := web.New(web.Config{Proxy: cmp.Or(os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, fetcher.Close)
	return saved.Keeper{Dir: dir, Web: fetcher}, nil
}

func (f *tryFlags) checkedPlan() (trial.Plan, error) {
	plan := f.plan
	plan.Every, _ = contract.ParseDuration(f.every) // What is not one is out of bounds.
	switch {
	case plan.Validators < 4 || plan.Validators > hall.MaxValidators:
		return plan, fmt.Errorf("--validators is from 4 to %d", hall.MaxValidators)
	case plan.Every < accounts.MinEvery || plan.Every > accounts.MaxEvery:
		return plan, fmt.Errorf("--every is from %v to 7d, like 1m", accounts.MinEvery)
	case !(plan.Changes >= 0):
		return plan, errors.New("--changes cannot be negative")
	}
	return plan, checkPrice(f.price)
}
