package kernel

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// If a policy pays a loss only once, a claimant would gain by crowding a correction out of its memory. So an opposing article
// for which there is no room goes to the policy's archive, and a claim takes from there what may be about its own dates.
//
// A question adds less to the archive than to the store of results, which has the same addresses. So the rations on asking bound both.
const archiveTable = "kc" // contract, who asked, the edition, when it was read and a digest → an article

const (
	// mostSearched bounds the work of one claim. It looks only at what was read since its dates begin.
	mostSearched = 1024
	// earlyBy is more than [contract.Articles.Early] allows for.
	earlyBy = 48 * time.Hour
	// lastRoom is shared by any later editions.
	lastRoom = math.MaxUint8
)

// archiveRoom returns the start of the keys of what one party's questions have read under one edition. Nobody can fill another's.
func archiveRoom(q *Question, byOwner bool, moves int) []byte {
	party := byte(0)
	if byOwner {
		party = 1
	}
	return append(q.keyIn(archiveTable), 0, party, byte(min(moves, lastRoom)))
}

func archiveTime(unix int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(max(unix, 0))) }

func (k *Kernel) archive(q *Question, a Recalled) {
	a.Question = "" // It may be long. Without it, an article that has been edited counts as gone.
	value := record.Encode(a)
	digest := record.Hash("archived", value)
	k.host.Shelf.Put(slices.Concat(archiveRoom(q, a.ByOwner, a.Moves), archiveTime(a.Unix), digest[:8]), value)
}

// archived returns the articles that may be about a question's dates, and placeholders for any others that could oppose it. The latest was read at some time.
// The payer can have any number read. So what its own questions have put there binds no other, and nor does what a later edition has.
func (k *View) archived(q *Question, dates *contract.Articles, latest int64) []Recalled {
	if dates == nil || !k.hasArchive(q) {
		return nil
	}
	var found []Recalled
	moves := q.state.Record.Edition.Moves
	for _, byOwner := range distinct([]bool{false}, []bool{q.isOwners()}) {
		for room := range min(moves, lastRoom) + 1 {
			for _, value := range shelving.Under(k.host.Shelf, archiveRoom(q, byOwner, room), archiveTime(dates.From.Add(-earlyBy).UnixMilli())) {
				if len(found) == mostSearched {
					return []Recalled{{Opposes: true, Unix: latest, Dates: datesOf(nil)}}
				}
				found = append(found, *shelving.Decode[Recalled](value))
			}
		}
	}
	return nearest(slices.DeleteFunc(found, func(a Recalled) bool { return a.Moves > moves }), q.asked.Template(), datesOf(dates))
}

func (k *View) hasArchive(q *Question) bool {
	for range shelving.Under(k.host.Shelf, append(q.keyIn(archiveTable), 0), nil) {
		return true
	}
	return false
}

// nearest returns as many of the articles that may be about some dates as a question has room for, and one placeholder for the rest of those.
// Another stands for all that are about earlier dates, since a claim may rest on a late report of an earlier incident. None is needed for later ones.
func nearest(all []Recalled, t *contract.Template, dates contract.Span) (near []Recalled) {
	slices.SortStableFunc(all, func(a, b Recalled) int { return cmp.Or(b.weight()-a.weight(), cmp.Compare(b.Unix, a.Unix)) })
	var surplus, earlier *Recalled
	size := 0
	for _, a := range all {
		isNear := t.SpansMayJoin(dates, a.Began) || a.Dates.Meets(dates) || a.Superseded.Meets(dates)
		isRepeated := slices.ContainsFunc(near, func(kept Recalled) bool { return kept.Address == a.Address })
		switch {
		case !isNear && a.Began != contract.Span{} && a.Began.First < dates.First:
			earlier = earlier.standingFor(Recalled{Unix: a.Unix, Began: a.Began})
		case !isNear:
		case isRepeated && !a.IsForgotten():
			near = onceWith(near, a)
		case len(near) < roomToOppose*mostRecalled && size+a.size() <= roomToOppose*mostRecalledBytes:
			near, size = append(near, a), size+a.size()
		default:
			surplus = surplus.standingFor(a)
		}
	}
	for _, placeholder := range []*Recalled{surplus, earlier} {
		if placeholder != nil {
			near = append(near, *placeholder)
		}
	}
	return near
}

// standingFor returns a placeholder, which may have been nil, once it stands for one more article.
func (a *Recalled) standingFor(other Recalled) *Recalled {
	a = cmp.Or(a, &Recalled{Opposes: true})
	a.widen(&other)
	a.Unix = max(a.Unix, other.Unix)
	return a
}
