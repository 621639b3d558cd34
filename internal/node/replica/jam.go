package replica

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// maxUnsealed is how many heights may await their seals before the network is
// jammed. A healthy one has two or three.
//
// Seals can stop while the log goes on, as when liars withhold their shares and
// some others are down. Nothing can be acknowledged then, so a jammed replica
// takes no new work and no checkpoints. Only the questions already open can
// still call for seals, and each has a bounded number of rounds and appeals.
const maxUnsealed = 256

func (r *Replica) jammed() bool { return r.collector.Waiting() >= maxUnsealed }

// longestSealing is more blocks than a seal takes even in an overload.
const longestSealing = 100

func (r *Replica) noteStall(height uint64) {
	unsealed := r.collector.Unsealed()
	r.stalled.Store(len(unsealed) > 0 && unsealed[0].Height+longestSealing < height)
}

// SealsStalled reports whether seals have stopped while the log goes on, so that it is no use to wait for one.
func (r *Replica) SealsStalled() bool { return r.stalled.Load() }

// isNewAppeal picks what a jam lets through, since windows do not wait for that.
func (r *Replica) isNewAppeal(_ record.Validator, request *record.Request) bool {
	return request.Kind == record.Appeal && !r.filed(request)
}

func (r *Replica) filed(appeal *record.Request) bool {
	id, _ := record.ParseQuestionID(appeal.Subject) // the hall refuses a bad one
	q, digest := r.hall.Question(id), appeal.Digest()
	return q != nil && slices.ContainsFunc(q.Appeals, func(a certificate.Appeal) bool { return a.Request == digest })
}
