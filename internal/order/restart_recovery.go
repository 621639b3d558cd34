package order

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Recovery restarts a log that has halted because a third or more of its members
// have lost what they signed. It is their operators' word that the log goes on
// from one block, and that whatever was signed above it until now is void.
//
// Each operator stops its node and makes a [Survey] of what it holds. One [Plan]s
// from those, and each [Endorse]s that plan, unless it holds a later block. With
// the endorsements of all who take part, who must be over two thirds, each can
// [Recover] and start its node. The
// log keeps its name and its members, and those who lack blocks get them as ever.
type Recovery struct {
	Log    string    `json:"log,omitempty"`
	Height int64     `json:"height"`          // of the last block that stands
	Block  []byte    `json:"block,omitempty"` // its hash
	Time   time.Time `json:"time"`            // votes above that height from before this time are void

	// Planned says that the operators stopped the log on purpose, and made sure that its reader has sealed nothing above that block.
	Planned bool `json:"planned,omitempty"`

	// BlockTime is for operators to read. It is not signed, so only [Plan] gives it.
	BlockTime time.Time `json:"-"`
}

// A Holding is what one member has of the log. Only its block and its epochs are
// proved. The rest is that member's word.
type Holding struct {
	Member int   `json:"member"`
	Height int64 `json:"height"` // of its newest block
	// Signed is the highest height at which its key has signed, if it knows.
	Signed   int64     `json:"signed"`
	SignedAt time.Time `json:"signed_at,omitzero"`
	// Surveyed is when it came to the recovery, which must be dated later.
	Surveyed time.Time `json:"surveyed,omitzero"`

	Anchor    []byte   `json:"anchor,omitempty"`    // that block, with its commit
	Handovers [][]byte `json:"handovers,omitempty"` // of every epoch

	Signature []byte `json:"signature,omitempty"`
}

func (h Holding) message(log string) []byte {
	return fmt.Appendf(nil, "tallyhall log holding %s %d %d %d %d %d %x",
		log, h.Member, h.Height, h.Signed, h.SignedAt.UnixNano(), h.Surveyed.UnixNano(), sha256.Sum256(h.Anchor))
}

// A Draft is a recovery, with what it takes to weigh it.
type Draft struct {
	Recovery
	Members []int // who may endorse it
	// Holdings are those that such members have signed, one of each. An old one can be put in place of a
	// member's present one, so only that member's endorsement shows that it has nothing to add.
	Holdings []Holding
	// Changed is the height of the last change of members that is proved, even if no holding has its block.
	Changed int64
	// Replaces says that it takes the place of a recovery that was not planned, and so may not be planned itself.
	Replaces bool
}

// An Endorsement is a member's signature of a recovery.
type Endorsement struct {
	Member    int    `json:"member"`
	Signature []byte `json:"signature"`
}

// ErrTooFew means that a recovery needs more endorsements.
var ErrTooFew = errors.New("too few members have endorsed the recovery")

// ErrNotDue means that a recovery can be endorsed once this member's clock has reached its time.
var ErrNotDue = errors.New("the recovery is dated a little ahead")

// clockSlack is how far the operators' clocks may differ.
const clockSlack = 10 * time.Minute

func (r Recovery) message() []byte {
	return fmt.Appendf(nil, "tallyhall log recovery %s %d %x %d %c", r.Log, r.Height, r.Block, r.Time.UnixNano(), r.tag())
}

// A closed log is its files, while no node runs on them.
type closed struct {
	cfg       Config
	disk      *disk
	chain     *chain
	signState signState
}

func withClosed(cfg Config, fs vfs.FS, use func(closed) error) (err error) {
	if err := cfg.complete(); err != nil {
		return err
	}
	c := closed{cfg: cfg}
	if c.signState, err = readSignState(cfg); err != nil {
		return err
	}
	if c.disk, err = openDisk(cfg, fs); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.disk.close()) }()
	if c.chain, err = openChain(cfg, c.disk, c.signState.Recoveries); err != nil {
		return err
	}
	return use(c)
}

// Documents returns those of the epochs that a closed log has taken, from epoch 1.
func Documents(cfg Config) (documents [][]byte, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		for _, r := range c.chain.all()[1:] {
			documents = append(documents, r.document)
		}
		return nil
	})
	return documents, err
}

// Survey says what a closed log holds. Its reader has applied the blocks up to a height,
// which shows how far the log had come just as a vote does.
//
// For a planned stop, the first survey stands through a reboot. Its caller must then see to it that no member endorses a
// plan until over two thirds have ended this log for good, so that an image of the disk has no later block to give up.
func Survey(cfg Config, applied int64, planned bool) (h Holding, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		h, err = c.survey(planned)
		h.Signed = max(h.Signed, applied)
		h.Signature = ed25519.Sign(cfg.Key, h.message(c.chain.id))
		return err
	})
	return h, err
}

// survey notes when the operator came to the recovery. An earlier such note stands only
// if the rollback guard has it too, since the disk may be an image from during an old recovery.
func (c closed) survey(planned bool) (Holding, error) {
	w, now := rollbackGuardOf(c.cfg.SignStateFile), c.cfg.Clock().Round(0).UTC()
	heard := w.hear()
	came := c.signState.Surveyed
	stands := came.Equal(time.Unix(0, heard.surveyed)) || planned && !came.IsZero()
	if stands && !came.After(now) {
		return c.holding()
	}
	if heard.confirms(c.signState) {
		c.signState.Follows = heard.sum // The operators may yet find that they need no recovery.
	}
	c.signState.Surveyed, heard.surveyed = now, now.UnixNano()
	if err := errors.Join(c.signState.save(vfs.Default, c.cfg.SignStateFile), w.note(heard)); err != nil {
		return Holding{}, err
	}
	return c.holding()
}

func (c closed) holding() (h Holding, err error) {
	h = Holding{Member: c.cfg.Self, Height: c.disk.height(), Signed: c.signState.Last.Height, SignedAt: c.signState.Time, Surveyed: c.signState.Surveyed}
	for epoch := range c.chain.latest().epoch {
		handover, failed := c.disk.handover(epoch + 1)
		h.Handovers, err = append(h.Handovers, handover), errors.Join(err, failed)
	}
	if err == nil && h.Height > 0 {
		h.Anchor, err = c.disk.block(h.Height)
	}
	return h, err
}

// highest returns a recovery, with no time, from the highest block that is proved.
// A holding that proves nothing is passed over, since anyone may have written it.
func (c closed) highest(holdings []Holding) (best Recovery, err error) {
	own, err := c.holding()
	best.Log = c.chain.id
	holdings = append(slices.Clip(holdings), own)
	for _, h := range holdings {
		err = cmp.Or(err, c.study(h))
	}
	for _, h := range holdings {
		for _, data := range h.Handovers {
			if handover, err := decodeHandover(data); err == nil {
				_ = c.chain.learn(handover) // If it is false, so is the block that needs it.
			}
		}
		if h.Height <= best.Height {
			continue
		}
		if last, err := c.chain.prove(h.Height, h.Anchor); err == nil {
			best.Height, best.Block, best.BlockTime = h.Height, last.commit.BlockID.Hash, last.block.Time
		}
	}
	return best, err
}

// study learns the recoveries that a holding's block has come after. It keeps
// none of its epochs, since another holding may show that those were given up.
func (c closed) study(h Holding) error {
	known := c.chain.recoveries()
	if last, err := decodeDecided(h.Anchor); err != nil || known.orLater(listedIn(&last.block.Header)).equal(known) {
		return nil
	}
	told := c.chain.apart()
	for _, data := range h.Handovers {
		if handover, err := decodeHandover(data); err == nil {
			if next, err := told.check(handover); err == nil {
				told.push(next)
			}
		}
	}
	if last, err := told.prove(h.Height, h.Anchor); err == nil {
		return c.chain.heed(&last.block.Header)
	}
	return nil
}

// Plan drafts a recovery from the highest block that anyone holds.
func Plan(cfg Config, holdings []Holding) (d Draft, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		d.Recovery, err = c.plan(holdings)
		d.Members, d.Changed = c.voters(d.Recovery), c.chain.latest().first-epochDelay
		d.Replaces = slices.ContainsFunc(c.chain.recoveries(), func(r Recovery) bool { return r.Height >= d.Height && !r.Planned })
		for _, member := range d.Members {
			key := c.chain.at(d.Height + 1).keys[member]
			i := slices.IndexFunc(holdings, func(h Holding) bool {
				return h.Member == member && key.VerifySignature(h.message(c.chain.id), h.Signature)
			})
			if i >= 0 {
				d.Holdings = append(d.Holdings, holdings[i])
			}
		}
		return err
	})
	return d, err
}

func (c closed) voters(r Recovery) []int {
	return slices.Sorted(slices.Values(c.chain.at(r.Height + 1).turns))
}

func (c closed) plan(holdings []Holding) (Recovery, error) {
	known := c.chain.latest().epoch
	r, err := c.highest(holdings)
	err = errors.Join(err, c.disk.dropHandovers(known+1)) // A holding that is yet to come may show that they were given up.
	now := c.cfg.Clock().Round(0).UTC()
	r.Time = now
	for _, h := range holdings {
		if last := later(h.SignedAt, h.Surveyed); !last.Before(r.Time) && last.Before(now.Add(clockSlack)) {
			r.Time = last.Add(time.Millisecond) // That member's clock is ahead.
		}
	}
	for _, earlier := range c.chain.recoveries() {
		if !earlier.Time.Before(r.Time) {
			r.Time = earlier.Time.Add(time.Millisecond)
		}
	}
	return r, err
}

// Endorse signs a recovery, unless it would give up a block that this member or
// any of the holdings has. The log must stay closed until it is recovered.
func Endorse(cfg Config, r Recovery, holdings []Holding) (e Endorsement, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		e, err = c.endorse(r, holdings)
		return err
	})
	return e, err
}

func (c closed) endorse(r Recovery, holdings []Holding) (e Endorsement, err error) {
	if err := c.check(r, holdings); err != nil {
		return e, err
	}
	if ahead := r.Time.Sub(c.cfg.Clock()); ahead > clockSlack {
		return e, fmt.Errorf("the recovery is dated %s, which is yet to come", r.Time.Format(time.RFC3339))
	} else if ahead > 0 { // Until then it would pass for later than all that follows it.
		return e, ErrNotDue
	}
	return Endorsement{c.cfg.Self, ed25519.Sign(c.cfg.Key, r.message())}, nil
}

func (c closed) check(r Recovery, holdings []Holding) error {
	best, err := c.highest(holdings)
	switch {
	case err != nil:
		return err
	case r.Log != best.Log:
		return errors.New("the recovery is of another network")
	case r.Height < max(best.Height, c.disk.height()):
		return fmt.Errorf("the recovery starts from block %d, but block %d is held", r.Height, max(best.Height, c.disk.height()))
	case r.Height > best.Height || !bytes.Equal(r.Block, best.Block):
		return fmt.Errorf("the recovery starts from a block %d that nobody has shown", r.Height)
	case !c.signState.Time.Before(r.Time) && !c.signState.isDatedAhead():
		return errors.New("this validator has voted since the recovery was planned")
	case r.Planned && c.signState.outlasts(r) && c.signState.Lock != nil: // The log can still run, and so free it of that block.
		return fmt.Errorf("this validator's last vote is dated %s, since a clock was ahead; let the log run on, with every clock right", c.signState.Time.Format(time.RFC3339))
	case !c.signState.Surveyed.Before(r.Time) && !c.signState.Recoveries.has(r):
		return errors.New("the recovery was planned before this validator came to it, and may be one that was done already")
	case !c.chain.recoveries().orLater(recoveries{r}).last().is(r):
		return errors.New("there has been another recovery since this one was planned")
	}
	return nil
}

// Recover frees a closed log's key to sign above the recovery's block. Doing it again changes nothing.
//
// Any member may have the one current disk, and refuses to endorse a plan that would give
// its blocks up. So every member must have endorsed, but those that the operator goes
// without. Until then it gives [ErrTooFew], and the members whose endorsements are missing.
func Recover(cfg Config, r Recovery, holdings []Holding, endorsements []Endorsement, without []int) (missing []int, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		missing, err = c.recover(r, holdings, endorsements, without)
		return err
	})
	return missing, err
}

func (c closed) recover(r Recovery, holdings []Holding, endorsements []Endorsement, without []int) (missing []int, err error) {
	if c.signState.Recoveries.has(r) {
		if r.Planned && c.signState.Recoveries.last().is(r) && c.signState.Last == (slot{}) {
			return nil, c.signState.begin(c.cfg.SignStateFile) // A reboot may have taken its rollback guard, before any node could run.
		}
		return nil, nil
	}
	if err := c.check(r, holdings); err != nil {
		return nil, err
	}
	members := c.chain.at(r.Height + 1)
	missing = c.voters(r)
	for _, e := range endorsements {
		i := slices.Index(missing, e.Member)
		if i >= 0 && members.keys[e.Member].VerifySignature(r.message(), e.Signature) {
			missing = slices.Delete(missing, i, i+1)
		}
	}
	if signers := members.size() - len(missing); signers < members.supermajority() {
		return missing, fmt.Errorf("%w: %d of %d have, and it needs %d", ErrTooFew, signers, members.size(), members.supermajority())
	}
	if slices.ContainsFunc(missing, func(member int) bool { return !slices.Contains(without, member) }) {
		return missing, fmt.Errorf("%w: %v have not", ErrTooFew, missing)
	}
	// A change that was decided above the recovery's block is given up with the rest.
	if err := c.disk.dropHandovers(c.chain.after(r.Height).epoch + 1); err != nil {
		return nil, err
	}
	// The notes go first, or consensus could replay void votes.
	if err := c.disk.dropNotes(); err != nil {
		return nil, err
	}
	// A vote that is dated too late to be void binds the key no more than the rest: any block that it names is of the old history.
	next := signState{Time: c.signState.Time, Line: c.signState.Line, Recoveries: c.chain.recoveries().then(r), Released: c.signState.releasedBy(r)}
	return nil, next.begin(c.cfg.SignStateFile)
}

// isDatedAhead reports whether the last vote bears a later time than the survey that followed it. Any signature clears a survey.
func (m signState) isDatedAhead() bool { return !m.Surveyed.IsZero() && m.Time.After(m.Surveyed) }

// outlasts reports whether the last vote is above a recovery, and dated too late to be void.
func (m signState) outlasts(r Recovery) bool {
	return m.Last.Height > r.Height && !m.Time.Before(r.Time)
}
