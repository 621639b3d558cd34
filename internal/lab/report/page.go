package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{"show": show}).Parse(pageSource))

// The plotting area of a chart, in SVG units.
const chartWidth, chartHeight = 440, 180

// A chart is a few lines over one pair of axes.
type chart struct {
	Title, XLabel string
	Lines         []line
	XTicks        []tick
	YTicks        []tick
}

type line struct {
	Name   string
	Points string
	values []point
}

type point struct{ x, y float64 }

type tick struct {
	At    float64
	Label string
}

func plot(title, xLabel string, lines ...line) chart {
	var most point
	for _, l := range lines {
		for _, p := range l.values {
			most = point{max(most.x, p.x), max(most.y, p.y)}
		}
	}
	c := chart{Title: title, XLabel: xLabel, Lines: lines}
	c.XTicks, most.x = axis(most.x, 0, chartWidth)
	c.YTicks, most.y = axis(most.y, chartHeight, 0)
	for i, l := range lines {
		var points strings.Builder
		for _, p := range l.values {
			fmt.Fprintf(&points, "%.1f,%.1f ", p.x/most.x*chartWidth, (1-p.y/most.y)*chartHeight)
		}
		c.Lines[i].Points = points.String()
	}
	return c
}

// axis puts round ticks from 0 to at least most, and returns the last one's value.
func axis(most, from, to float64) ([]tick, float64) {
	most = max(most, 1)
	step := math.Pow(10, math.Floor(math.Log10(most)))
	if most/step <= 1.2 {
		step /= 5
	} else if most/step <= 3 {
		step /= 2
	}
	steps := math.Ceil(most / step)
	var ticks []tick
	for i := 0.0; i <= steps; i++ {
		ticks = append(ticks, tick{from + (to-from)*i/steps, show(new(i * step))})
	}
	return ticks, steps * step
}

func (r *Report) charts() []chart {
	wait, sent, ended, open := line{Name: "p99 wait of those sent, s"}, line{Name: "sent"}, line{Name: "ended"}, line{Name: "open"}
	for _, s := range r.Timeline {
		x := float64(s.Second)
		if s.WaitP99 != nil {
			wait.values = append(wait.values, point{x, *s.WaitP99})
		}
		sent.values = append(sent.values, point{x, float64(s.Sent)})
		ended.values = append(ended.values, point{x, float64(s.Ended)})
		open.values = append(open.values, point{x, float64(s.Open)})
	}
	spread := line{Name: "percent of questions that waited no longer"}
	for step := 0.0; step <= 500 && len(r.waits) > 0; step++ {
		spread.values = append(spread.values, point{*r.waits.at(step / 500), step / 5})
	}
	const run = "seconds into the run"
	charts := []chart{
		plot("The wait over time", run, wait),
		plot("The distribution of the wait", "seconds, with the penalty for refused, unfinished and needlessly undetermined questions", spread),
		plot("Questions a second", run, sent, ended),
		plot("Open questions", run, open),
	}
	for _, c := range columns {
		median, most := line{Name: "median"}, line{Name: "most"}
		for _, step := range r.Steps {
			if spread := step.Figures[c.name]; spread.Of > 0 {
				median.values = append(median.values, point{step.Until, spread.Median * c.scale})
				most.values = append(most.values, point{step.Until, spread.Most * c.scale})
			}
		}
		if len(median.values) > 0 {
			charts = append(charts, plot(c.head, run, median, most))
		}
	}
	return charts
}

func (r *Report) writeHTML(w io.Writer) error {
	longest := 0.0
	for _, p := range r.Phases {
		longest = max(longest, p.Mean, p.Slowest)
	}
	return page.Execute(w, map[string]any{"Report": r, "Charts": r.charts(), "Numbers": r.numbers(), "Longest": longest})
}
