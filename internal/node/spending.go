package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
)

var (
	applicationTokens = prometheus.NewDesc("tallyhall_application_tokens_total",
		"Tokens that all validators have spent for an application, since the genesis, as its cap counts them.", []string{"app", "kind"}, nil)
	applicationCapped = prometheus.NewDesc("tallyhall_application_capped",
		"1 while an application is at its spending cap.", []string{"app"}, nil)
)

// spendingMetrics shows each application that has spent anything, as the hall has it.
type spendingMetrics struct{ *node }

func (spendingMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- applicationTokens
	out <- applicationCapped
}

func (m spendingMetrics) Collect(out chan<- prometheus.Metric) {
	all := map[string]accounts.Spending{}
	m.replica.Read(func(h *hall.Hall) {
		for _, app := range h.Books().Applications() {
			if spent := h.Books().Spending(app); spent.Always.Sum() > 0 {
				all[app] = spent
			}
		}
	})
	for app, spent := range all {
		out <- prometheus.MustNewConstMetric(applicationTokens, prometheus.CounterValue, float64(spent.Always.Input), app, "input")
		out <- prometheus.MustNewConstMetric(applicationTokens, prometheus.CounterValue, float64(spent.Always.Output), app, "output")
		out <- prometheus.MustNewConstMetric(applicationCapped, prometheus.GaugeValue, oneIf(spent.Until != 0), app)
	}
}
