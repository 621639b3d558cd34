package founding

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A change cannot be undone, and the old shares go as it begins. If too few honest
// validators hold new ones by then, nothing is ever sealed again, and nobody can be
// mended. Signatures do not rule that out: the faulty third signs too, and a clerk
// can keep another third from their shares. So enough must have checked their pieces
// before anything is signed, and whoever signs a change keeps the pieces.

// enoughChecked reports whether the holders who are heard in the check round could
// seal without the faulty. Any other may have been cheated, whether it was away or
// its complaint was dropped, and it would take a seal's worth of helpers to mend it.
func (c *Ceremony) enoughChecked(spoke func(s int) bool) error {
	var unheard []string
	for s, p := range c.parties[:c.holders] {
		if !spoke(s) {
			unheard = append(unheard, p.name)
		}
	}
	need := c.threshold() + ballot.Liars(c.holders)
	if c.holders-len(unheard) >= need {
		return nil
	}
	return fmt.Errorf("there is no check from %s, and %d of %d must check their pieces, or a cheat could stop the seals for good; "+
		"wait for them, or begin again without them", strings.Join(unheard, ", "), need, c.holders)
}

// keepCopy saves the record, as it was checked, in the validator's own directory.
func (o *operator) keepCopy() error {
	dir := filepath.Join(o.home.Dir, "changes", fmt.Sprintf("%d-%.12s", o.Change.Epoch, o.conclusion.Epoch.Digest.String()))
	err := os.MkdirAll(dir, 0o755)
	for name, file := range o.folder.files {
		err = cmp.Or(err, publish(filepath.Join(dir, name), file))
	}
	return err
}

// completeCopy gives a folder that lacks its last minutes the document that the
// log took, if this validator's node has seen it.
func (o *operator) completeCopy() error {
	_, documents, err := o.home.Epochs()
	if err != nil || uint64(len(documents)) < o.Change.Epoch {
		return err
	}
	document := documents[o.Change.Epoch-1]
	if !o.adopt(document) {
		return nil
	}
	return publish(filepath.Join(o.folder.Dir, epochFile(int(o.Change.Epoch))), document)
}

// adopt ends the last round with a signed document in place of minutes, if it is of this conclusion.
func (c *Ceremony) adopt(document []byte) bool {
	signed, err := c.History.Chain.Last().Next(document)
	if err != nil || signed.Digest != c.conclusion.Epoch.Digest {
		return false
	}
	c.adopted, c.minutes = document, append(c.minutes, nil)
	return true
}
