package upgrade

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// The steps of an agreement, as its files are named.
const (
	converted = "converted"
	consent   = "consent"
	share     = "share"
	history   = "history"
)

// An agreement is one operator's way from a converted state to its seal.
type agreement struct {
	*Run
	stop  *recovery.Run
	epoch *epoch.Epoch
	level store.Level // that is to be sealed
	from  uint64      // the height of the checkpoint that it was made from
}

// A word is what one validator posts at one step.
type word struct {
	Rules     string `json:"rules"` // its program's fingerprint, for people
	Root      string `json:"root"`
	Signature []byte `json:"signature"` // by its key, or else its share of the seal
}

func fileOf(step string, v record.Validator) string { return fmt.Sprintf("%s-%d.json", step, v) }

func (r *Run) wordOf(step string, v record.Validator) (word, error) {
	return recovery.Read[word](filepath.Join(r.Folder, fileOf(step, v)))
}

func (a *agreement) root() record.Digest { return seal.NewTree(a.level.Leaves).Root() }

func (a *agreement) message(step, root string) record.Digest {
	return record.Hash("upgrade "+step, a.Home.Network[:], record.Number(a.level.Height), []byte(root))
}

// reach returns once all who take part have come to one root, and have closed their directories to the old program.
func (a *agreement) reach(ctx context.Context) error {
	if _, err := a.secret(); err != nil {
		return err
	}
	if err := a.exchange(ctx, converted); err != nil {
		return err
	}
	bound, wanted := a.Home.Settings.Upgrade, home.Upgrade{Rules: home.Version, Height: a.level.Height, Root: a.root().String()}
	if bound.Rules == wanted.Rules && bound != wanted && bound.Height > a.from {
		return fmt.Errorf("this validator has consented to another upgrade, at block %d; finish that one, with the same release and the same validators", bound.Height)
	}
	if err := a.fence(wanted); err != nil {
		return err
	}
	return a.exchange(ctx, consent)
}

// fence closes the directory to the old program, which refuses a setting that it does not know.
func (r *Run) fence(upgrade home.Upgrade) error {
	r.Home.Settings.Upgrade = upgrade
	if err := r.Home.SaveSettings(); err != nil {
		return err
	}
	if format, err := home.FormatOf(r.Home.Data()); format != legacy.Format1 {
		return err
	}
	return convertFiles(r.Home)
}

func (r *Run) hasConsentedInFolder() bool {
	w, err := r.wordOf(consent, r.Home.Settings.Self)
	return err == nil && r.Home.Settings.Upgrade.Rules == home.Version && w.Root == r.Home.Settings.Upgrade.Root
}

// exchange posts this validator's word, and waits for the same from all who take part. They must be over two thirds.
func (a *agreement) exchange(ctx context.Context, step string) error {
	root := a.root().String()
	message := a.message(step, root)
	if err := a.post(step, ed25519.Sign(a.Home.Keys.Signing, message[:])); err != nil {
		return err
	}
	missing := slices.DeleteFunc(a.members(), func(v int) bool { return slices.Contains(a.Without, v) })
	if len(missing) < a.epoch.Supermajority() {
		return fmt.Errorf("too many validators are left out: %d of the %d must take part", a.epoch.Supermajority(), a.epoch.Size())
	}
	for {
		var differs error
		missing = slices.DeleteFunc(missing, func(v int) bool {
			w, err := a.wordOf(step, record.Validator(v))
			signed := err == nil && record.Signed(a.epoch.Validators[v].Key, a.message(step, w.Root), w.Signature)
			if signed && w.Root != root {
				differs = fmt.Errorf("validator %d has come to another state, with the rules %.40q where this program has %q; "+
					"if those are the same, it stopped too early. Start again in a new folder, with one release, or without that validator", v, w.Rules, epoch.Fingerprint())
			}
			return signed
		})
		if differs != nil || len(missing) == 0 {
			return differs
		}
		if err := a.stop.Wait(ctx, fmt.Sprintf("files %s-N.json", step), missing); err != nil {
			return err
		}
	}
}

func (a *agreement) post(step string, signature []byte) error {
	return a.stop.Post(fileOf(step, a.Home.Settings.Self), word{epoch.Fingerprint(), a.root().String(), signature})
}

func (a *agreement) members() (numbers []int) {
	for _, v := range a.epoch.Members() {
		numbers = append(numbers, int(v))
	}
	return numbers
}

func (a *agreement) secret() (seal.Secret, error) {
	if !a.Home.ServesIn(a.epoch) {
		return seal.Secret{}, fmt.Errorf("this validator does not serve in epoch %d, in which the network stopped", a.epoch.Number)
	}
	secret, ok := a.Home.Share(a.epoch.Seal.Members[a.Home.Settings.Self])
	if !ok {
		return secret, fmt.Errorf("this validator has no share of the seal's key for epoch %d; finish that change with tallyhall change join", a.epoch.Number)
	}
	return secret, nil
}

// certify has the network seal the level, and sign the history that the log goes on in.
func (a *agreement) certify(ctx context.Context, link record.Link) (*Certificate, error) {
	sealed, err := a.sign(ctx, share, a.Home.Network)
	if err != nil {
		return nil, err
	}
	mark, err := a.Home.Mark()
	if err != nil {
		return nil, err
	}
	c := newCertificate(a.level, link, sealed)
	c.History = mark.History()
	c.Unlisted = slices.Concat(recovery.ReadAll[[]order.Recovery](a.Folder, "recovered-*.json")...)
	signature, err := a.sign(ctx, history, c.domain(a.Home.Network))
	c.HistorySignature = signature[:]
	return c, err
}

// sign posts this validator's share, and waits for enough true ones.
func (a *agreement) sign(ctx context.Context, step string, domain record.Network) (none seal.Signature, _ error) {
	secret, err := a.secret()
	if err != nil {
		return none, err
	}
	height := a.level.Height
	if err := a.post(step, secret.Sign(domain, height, a.root()).Signature); err != nil {
		return none, err
	}
	collector, err := seal.NewCollector(domain, a.epoch.Seal)
	if err != nil {
		return none, err
	}
	collector.Expect(height, a.root())
	for missing := a.members(); ; {
		missing = slices.DeleteFunc(missing, func(v int) bool {
			w, err := a.wordOf(step, record.Validator(v))
			if err == nil {
				collector.Add(record.Validator(v), record.Share{Height: height, Signature: w.Signature})
			}
			return err == nil
		})
		seals, _, err := collector.Combine(height)
		if len(seals) > 0 {
			return seals[0].Signature, nil
		}
		if err := cmp.Or(err, a.stop.Wait(ctx, "shares", missing)); err != nil {
			return none, err
		}
	}
}
