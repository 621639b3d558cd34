package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

func init() { register(groupRun, storyCommand) }

func storyCommand() *cobra.Command {
	var (
		r     remote
		story server.Story
		facts server.Facts
	)
	cmd := &cobra.Command{
		Use:   "story PLACE",
		Short: "Post news into a dev cluster's simulated world",
		Long: `Story rewrites the simulated news sites' pages on one place. Validators see the
change within about two seconds, and judge new claims and appeals by it.`,
		Example: `  tallyhall story kessa --hours 31
  tallyhall story kessa --hours 90 --site harbour-times.example   # one site lies
  tallyhall story kessa --hours 53 --status ambiguous             # validators will split
  tallyhall story ridge --level order`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			story.Place = args[0]
			for flag, section := range map[string]string{"hours": "port", "minutes": "flight", "level": "wildfire", "cause": "outage"} {
				if cmd.Flags().Changed(flag) {
					story.Section, story.Facts = section, &facts
				}
			}
			if story.Facts == nil && story.Status != "nothing_yet" {
				return exitError{exitUsage, errors.New("say what happened, with --hours, --minutes, --level or --cause")}
			}
			if err := r.readDev(); err != nil {
				return err
			}
			if err := server.PostStory(cmd.Context(), r.world, story); err != nil {
				return err
			}
			site := append(story.Sites, "harbour-times.example")[0]
			url := fmt.Sprintf("%s/%s/%s/%s/%s", r.world, site, story.Section, story.Place, story.Incident)
			p := printerOf(cmd)
			return p.print(map[string]string{"url": url}, func() { fmt.Fprintln(p.out, "posted; read it at", url) })
		},
	}
	r.dirFlag(cmd)
	f := cmd.Flags()
	f.Float64Var(&facts.Hours, "hours", 0, "the port was closed this long; 0 if it stayed open")
	f.Float64Var(&facts.Minutes, "minutes", 0, "the flight was this late")
	f.StringVar(&facts.Level, "level", "", "the district's evacuation level: none, advisory, warning or order")
	f.StringVar(&facts.Cause, "cause", "", `what caused the outage, such as "a severed fibre cable"`)
	f.StringVar(&story.Status, "status", "reported", "reported, ambiguous or nothing_yet")
	f.StringVar(&story.Section, "section", "port", "for nothing_yet: port, flight, wildfire or outage")
	f.StringVar(&story.Incident, "incident", "latest", "which of the place's incidents")
	f.StringSliceVar(&story.Sites, "site", nil, "only on these sites")
	jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("hours", "minutes", "level", "cause")
	return cmd
}
