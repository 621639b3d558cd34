package node

import (
	"context"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/transcripts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// modelName is what a validator declares. It cannot say which of several a seat asked, so it names them all.
func modelName(cfg model.Config) string {
	var names []string
	for _, provider := range cfg.Providers() {
		if !slices.Contains(names, provider.Name) {
			names = append(names, provider.Name)
		}
	}
	name := strings.Join(names, ", or else ")
	return strings.ToValidUTF8(name[:min(len(name), record.MaxModel)], "")
}

func (n *node) newTranscripts() *transcripts.Store {
	_, keep := n.home.Settings.Retention()
	cfg := transcripts.Config{
		Dir: n.home.TranscriptsDir(), Self: n.home.Settings.Self, Logger: n.logger,
		Keep: max(keep, home.DefaultKeepRecords) + home.DefaultKeepRecords, // Others keep the votes, and a claim may be open for weeks.
		Call: func(ctx context.Context, v record.Validator) (transcripts.Link, error) {
			return n.call(ctx, int(v), callTranscripts)
		},
	}
	if n.archive != nil {
		cfg.Archive, cfg.Keep = n.archive, n.home.Settings.Archive.Kept()
	}
	return transcripts.New(cfg)
}

func (n *node) transcribe(pages []judge.Shown) *record.TranscriptDigest {
	return n.transcripts.Save(runner.Transcribe(pages, n.pages.IsKeyed))
}

// wantTranscripts takes this validator's share of those that a block has shown to matter. An ending is a second chance, for a validator that was away.
func (n *node) wantTranscripts(effects *kernel.Effects) {
	if len(effects.Notices)+len(effects.Ended) == 0 {
		return
	}
	n.replica.Read(func(h *hall.Hall) {
		var room [certificate.TranscriptCopies]record.Validator
		want := func(q *certificate.Question) {
			for c := range q.Citations() {
				if keepers := h.RosterOf(c.Hearing.Draw.Epoch).AppendKeepers(room[:0], c.Validator); slices.Contains(keepers, n.home.Settings.Self) {
					n.transcripts.Want(c.Digest, keepers)
				}
			}
		}
		for _, notice := range effects.Notices {
			want(notice.Question)
		}
		for _, q := range effects.Ended {
			want(q)
		}
	})
}
