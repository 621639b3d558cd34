package kernel

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A preamble starts a snapshot. The questions and then the hearings follow it.
type preamble struct {
	_                   struct{} `cbor:",toarray"`
	State               state
	Questions, Hearings int
}

// Freeze returns all that is in memory, in pieces. Every node gets the same bytes at the
// same height. It only copies what later blocks could change: the encoding, which
// takes far longer, is done as the pieces are read, and may run beside the kernel.
func (k *Kernel) Freeze() iter.Seq[[]byte] {
	live := k.Hearings()
	first := preamble{State: k.is, Questions: len(k.questions), Hearings: len(live)}
	first.State.Keyed, first.State.Turns = slices.Clone(k.is.Keyed), slices.Clone(k.is.Turns)
	first.State.Lines, first.State.Leads = maps.Clone(k.is.Lines), append([]lead{}, k.is.Leads...)
	dockets, questions, hearings := k.copyDockets(), k.copyQuestions(), k.saveAll(live)
	return func(yield func([]byte) bool) {
		first.State.Dockets = make(map[string]*docket, len(dockets))
		for i := range dockets {
			first.State.Dockets[dockets[i].contract] = &dockets[i].docket
		}
		byID := make([]*questionState, len(questions))
		for i := range questions {
			byID[i] = &questions[i]
		}
		slices.SortFunc(byID, func(a, b *questionState) int { return bytes.Compare(a.Record.ID[:], b.Record.ID[:]) })
		var records certificate.Series
		var rest questionState
		appendQuestion := func(to []byte, q **questionState) []byte {
			rest = **q
			rest.Record = certificate.Question{}
			return records.Append(record.AppendEncoded(to, &rest), &(*q).Record)
		}
		appendHearing := func(to []byte, h *savedHearing) []byte { return h.appendTo(to, &rest.Record) }
		_ = yield(record.Encode(&first)) && record.AppendEach(byID, appendQuestion, yield) && record.AppendEach(hearings, appendHearing, yield)
	}
}

// Every node stands still for these three at the same block. All that they copy has long left the caches, so they fetch it ahead.

type contractsDocket struct {
	contract string
	docket   docket
}

func (k *Kernel) copyDockets() []contractsDocket {
	folders := slices.AppendSeq(make([]*folder, 0, len(k.folders)), maps.Values(k.folders))
	copies := make([]contractsDocket, 0, len(folders))
	prefetch.Each(len(folders),
		func(i int) { prefetch.Value(folders[i]) },
		func(i int) {
			if f := folders[i]; f.docket != nil {
				copies = append(copies, contractsDocket{f.contract, *f.docket})
			}
		})
	return copies
}

func (k *Kernel) copyQuestions() []questionState {
	all := slices.AppendSeq(make([]*Question, 0, len(k.questions)), maps.Values(k.questions))
	copies := make([]questionState, len(all))
	prefetch.Each(len(all),
		func(i int) { prefetch.Value(all[i]) },
		func(i int) {
			copies[i] = all[i].is
			copies[i].Record.Appeals = slices.Clone(copies[i].Record.Appeals)
		})
	return copies
}

func (k *Kernel) saveAll(live []*Hearing) []savedHearing {
	saved := make([]savedHearing, len(live))
	prefetch.Each(len(live),
		func(i int) { prefetch.Value(live[i]) },
		func(i int) { live[i].fetchSaved() },
		func(i int) {
			saved[i] = k.save(live[i])
			for _, q := range live[i].waiting {
				saved[i].Waiting = append(saved[i].Waiting, q.is.Record.ID)
			}
		})
	return saved
}

// Restore returns the kernel that a snapshot starts with, and what follows it. The
// snapshot must be known to be genuine, and the host's books and shelf must be as they were.
func Restore(host Host, snapshot []byte) (_ *Kernel, rest []byte, err error) {
	var first preamble
	rest, err = record.DecodeFirst(snapshot, &first)
	if err != nil {
		return nil, nil, err
	}
	for i, r := range first.State.Rosters {
		first.State.Rosters[i] = certificate.NewRoster(r.Members, r.Committee)
	}
	k := New(host, first.State.Rosters[0])
	k.is = first.State
	k.is.Dockets = nil
	for contract, d := range first.State.Dockets {
		f := k.openFolder(contract)
		f.setDocket(*d)
		if d.Due > 0 {
			k.timers.ReplaceOrInsert(f.timer())
		}
	}
	var records certificate.Series
	for range first.Questions {
		q := new(Question)
		rest, err = record.DecodeFirst(rest, &q.is)
		if err != nil {
			return nil, nil, err
		}
		whole, after, err := records.Cut(rest)
		if err != nil {
			return nil, nil, err
		}
		q.is.Record, rest = *whole, after
		k.remember(q)
	}
	for _, id := range k.is.Undated {
		k.questions[id].undated = true
	}
	for range first.Hearings {
		var saved savedHearing
		rest, err = record.DecodeFirst(rest, &saved)
		if err != nil {
			return nil, nil, err
		}
		h := saved.restore(k.slabs)
		k.enter(h, host.Books.Case(h.is.Origin.Asker))
		for _, id := range saved.Waiting {
			k.attach(h, k.questions[id])
		}
	}
	return k, rest, nil
}
