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

// Freeze returns all that is in memory, in pieces. Every node gets the same bytes at the same height, and stands still for
// this at the same block. So the workers share it, and questions are only copied. Those take far longer to encode,
// which is done as the pieces are read, and may run beside the kernel. A hearing costs as little to encode as to copy.
func (k *Kernel) Freeze(workers Workers) iter.Seq[[]byte] {
	live := k.Hearings()
	first := preamble{State: k.state, Questions: len(k.questions), Hearings: len(live)}
	first.State.Keyed, first.State.Turns = slices.Clone(k.state.Keyed), slices.Clone(k.state.Turns)
	first.State.Lines, first.State.Leads = maps.Clone(k.state.Lines), append([]lead{}, k.state.Leads...)
	first.State.FirstTimers, first.State.Unheard = maps.Clone(k.state.FirstTimers), maps.Clone(k.state.Unheard)
	var dockets []contractsDocket
	var questions [][]questionState
	var hearings [][]byte
	workers.Do(
		func() { hearings = inParts(workers, live, encodeHearings) },
		func() { questions = inParts(workers, k.allQuestions(), copyQuestions) },
		func() { dockets = k.copyDockets() },
	)
	return func(yield func([]byte) bool) {
		first.State.Dockets = make(map[string]*docket, len(dockets))
		for i := range dockets {
			first.State.Dockets[dockets[i].contract] = &dockets[i].docket
		}
		if yield(record.Encode(&first)) && encodeQuestions(questions, yield) {
			slices.Values(hearings)(yield)
		}
	}
}

// Do does some jobs of different kinds.
func (workers Workers) Do(jobs ...func()) { workers(len(jobs), func(job int) { jobs[job]() }) }

// inParts returns what do makes of each part of a list, in order. A part is small enough to stay in its core's cache.
func inParts[T, Made any](workers Workers, all []T, do func(part []T) Made) []Made {
	const inAPart = 256
	parts := slices.Collect(slices.Chunk(all, inAPart))
	made := make([]Made, len(parts))
	workers(len(parts), func(i int) { made[i] = do(parts[i]) })
	return made
}

// All that is copied here has long left the caches, so it is fetched ahead.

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

func (k *Kernel) allQuestions() []*Question {
	return slices.AppendSeq(make([]*Question, 0, len(k.questions)), maps.Values(k.questions))
}

func copyQuestions(part []*Question) []questionState {
	copies := make([]questionState, len(part))
	prefetch.Each(len(part),
		func(i int) { prefetch.Value(part[i]) },
		func(i int) {
			copies[i] = part[i].state
			copies[i].Record.Appeals = slices.Clone(copies[i].Record.Appeals)
		})
	return copies
}

// encodeQuestions yields them in the order of their ids, and reports whether yield wants more.
func encodeQuestions(parts [][]questionState, yield func([]byte) bool) bool {
	type listed struct {
		id       record.QuestionID // here, so that sorting reads no question
		question *questionState
	}
	var byID []listed
	for _, part := range parts {
		for i := range part {
			byID = append(byID, listed{part[i].Record.ID, &part[i]})
		}
	}
	slices.SortFunc(byID, func(a, b listed) int { return bytes.Compare(a.id[:], b.id[:]) })
	var records certificate.Series
	var rest questionState
	return record.AppendEach(byID, func(to []byte, l *listed) []byte {
		rest = *l.question
		rest.Record = certificate.Question{}
		return records.Append(record.AppendEncoded(to, &rest), &l.question.Record)
	}, yield)
}

func encodeHearings(part []*Hearing) []byte {
	var saver hearingSaver
	return record.Gather(func(encoded []byte) []byte {
		prefetch.Each(len(part),
			func(i int) { prefetch.Value(part[i]) },
			func(i int) { part[i].fetchSaved() },
			func(i int) { encoded = saver.append(encoded, part[i], part[i].waiting) })
		return encoded
	})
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
		first.State.Rosters[i] = certificate.NewRosterWith(host.Reckoner, r.Members, r.Committee)
	}
	k := New(host, first.State.Rosters[0])
	k.state = first.State
	k.state.Dockets = nil
	for contract, d := range first.State.Dockets {
		f := k.openFolder(contract)
		f.setDocket(*d)
		if d.Due > 0 {
			k.startTimer(f)
		}
	}
	var records certificate.Series
	for range first.Questions {
		q := new(Question)
		rest, err = record.DecodeFirst(rest, &q.state)
		if err != nil {
			return nil, nil, err
		}
		whole, after, err := records.Cut(rest)
		if err != nil {
			return nil, nil, err
		}
		q.state.Record, rest = *whole, after
		k.remember(q)
	}
	for _, id := range k.state.Undated {
		k.questions[id].undated = true
	}
	for range first.Hearings {
		var saved savedHearing
		rest, err = record.DecodeFirst(rest, &saved)
		if err != nil {
			return nil, nil, err
		}
		h := saved.restore(k.slabs)
		k.enter(h, host.Books.Case(h.state.Origin.Asker))
		for _, id := range saved.Waiting {
			k.attach(h, k.questions[id])
		}
	}
	return k, rest, nil
}
