package order

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	inquiryInterval = 500 * time.Millisecond
	// An inquiry keeps what it has learned, so a long chain may take several.
	inquiryLifetime = 10 * time.Second

	answerRate = 16 << 20 // bytes a second, for all who ask
)

// inquiries teach the chain of epochs to a node that its blocks cannot teach: a
// newcomer, one whose peers have pruned or left, or one that they no longer admit.
//
// Anyone may ask, and anyone may answer, since every handover is checked. A liar
// can only stay silent, and the next inquiry does not wait for it.
type inquiries struct {
	*Comet
	allowance *mesh.Allowance
	asking    sync.Map // by address
}

func newInquiries(c *Comet) *inquiries {
	return &inquiries{Comet: c, allowance: mesh.NewAllowance(answerRate)}
}

func (q *inquiries) service() string { return q.cfg.Service("epochs") }

// run asks around whenever this node gets no blocks, or is no member.
func (q *inquiries) run(others *relayedPing) {
	began := time.Now()
	var contacts []string
	var known *roster
	for ok := true; ok; ok = sleep(q.ctx, inquiryInterval) {
		q.gossip.finishHandover()
		latest := q.chain.latest()
		if !q.recoverySync.over() {
			for _, addr := range q.recoverySync.unheard() {
				q.askOnce(addr)
			}
			if time.Since(began) > answerPatience {
				go others.helpSync()
			}
			continue
		}
		if q.servesIn(latest) && time.Since(q.progress.get().heightSince) < quietLimit+q.cfg.Pace {
			continue
		}
		if len(contacts) == 0 || known != latest {
			contacts, known = q.contacts(latest), latest
		}
		if len(contacts) > 0 {
			q.askOnce(contacts[0])
			contacts = contacts[1:]
		}
	}
}

// contacts returns the addresses that are worth asking, shuffled.
func (q *inquiries) contacts(latest *roster) []string {
	addrs := slices.Clone(q.cfg.Contacts)
	for _, member := range latest.turns {
		if !latest.members[member].Key.Equal(q.public()) {
			addrs = append(addrs, latest.members[member].Addr)
		}
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs
}

// askOnce asks in the background, unless it is still waiting for that address.
func (q *inquiries) askOnce(addr string) {
	if _, waiting := q.asking.LoadOrStore(addr, true); !waiting {
		go func() {
			defer q.asking.Delete(addr)
			q.ask(addr)
		}()
	}
}

func (q *inquiries) ask(addr string) {
	ctx, cancel := context.WithTimeout(q.ctx, inquiryLifetime)
	defer cancel()
	link, err := q.mesh.DialAnyone(ctx, addr, q.service())
	if err != nil {
		return
	}
	told := q.chain.apart()
	next := told.latest().epoch + 1
	hear := func(f frame) error { return q.hear(f, next) }
	if !q.recoverySync.over() {
		hear = func(f frame) error { return q.recoverySync.hear(link.Key, told, f) }
	}
	err = link.Write(newFrame(kindInquiry, position{height: next}, told.recoveries().list()))
	for more := true; more && err == nil; next++ {
		var f frame
		if f, err = readFrame(link, epochLimits, 0); err == nil {
			more, err = f.kind() == kindHandover, blamePanic(func() error { return hear(f) })
		}
	}
	if err != nil {
		q.cfg.Logger.Debug("asked for epochs", "address", addr, "error", err)
	}
}

// hear takes one frame of an answer, where the given epoch is due.
func (q *inquiries) hear(f frame, epoch int64) error {
	switch f.kind() {
	case kindHandover:
		h, err := decodeHandover(f.body())
		if err != nil {
			return err
		}
		if err = q.chain.learn(h); errors.Is(err, ErrUnfollowable) {
			q.fail(err)
		} else if err == nil && q.chain.after(h.header.Height).epoch != epoch {
			return errMalformed // or a liar could repeat itself for as long as we listen
		}
		return err
	case kindNewest:
		if len(f.body()) == 0 {
			return nil
		}
		header, err := decodeHeader(f.body())
		if err == nil {
			err = q.heed(header)
		}
		if err == nil {
			q.leaveIfPast(header.Height)
		}
		return err
	}
	return errMalformed
}

// serve answers with the handovers that the caller lacks, and then with the
// newest header. That shows the recoveries, and to one who was removed that it is not
// needed. A node that may have forgotten one, or cannot yet prove one that the caller lacks, leaves it out.
func (q *inquiries) serve(link *mesh.Link) error {
	defer time.AfterFunc(inquiryLifetime, link.Close).Stop()
	f, err := readFrame(link, inquiryLimits, 0)
	if err != nil {
		return err
	}
	send := func(k kind, at position, body []byte) bool {
		return q.allowance.Spend(link.Context(), link.Member, len(body)) == nil && link.Write(newFrame(k, at, body)) == nil
	}
	standing, heard := q.recoverySync.standing() // first, so that the rest covers it
	newest := q.blocks.newest.Load()             // and then this, so that the handovers do
	for epoch := f.at().height; epoch <= q.chain.latest().epoch; epoch++ {
		if data, _ := q.disk.handover(epoch); data == nil || !send(kindHandover, position{}, data) {
			return nil
		}
	}
	var header []byte // empty before the first block
	var shown recoveries
	if newest != nil {
		header, shown = encode(newest.ToProto()), listedIn(newest.Header)
	}
	if known := shown.orLater(parseRecoveries(f.body())); heard && known.orLater(q.chain.recoveries()).equal(known) {
		send(kindNewest, standing, header)
	}
	return nil
}
