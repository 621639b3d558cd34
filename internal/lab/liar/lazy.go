package liar

import (
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// lazy never reads. Half of the lazy wait until some seat has revealed, and then commit to
// its answer as their own. The others repeat the first honest commitment that they see, and
// then that seat's reveal. None does both, or being caught at one would spoil the other.
func lazy(l *Liar) conduct {
	return conduct{
		plot:  func(*sitting) plan { return plan{deed: copies} },
		blind: plan{deed: copies},
		watch: func(news *News) {
			for _, id := range slices.Sorted(maps.Keys(l.seats)) {
				if s := l.seats[id]; s.deed == copies && !s.committed && news.revealed[id] != nil {
					l.commit(s, news.revealed[id])
				}
			}
			l.plagiarise(news)
		},
	}
}

func (l *Liar) plagiarise(news *News) {
	for _, batch := range news.batches {
		for _, commit := range batch.Commits {
			if s := l.seats[commit.Hearing]; s != nil && s.deed == plagiarises && !s.committed && l.role(batch.From) == scenario.Honest {
				s.committed, s.copied = true, batch.From
				l.lies.Commits = append(l.lies.Commits, commit)
			}
		}
		for _, reveal := range batch.Reveals {
			if s := l.seats[reveal.Hearing]; s != nil && s.deed == plagiarises && s.committed && s.copied == batch.From {
				l.lies.Reveals = append(l.lies.Reveals, reveal)
			}
		}
	}
}
