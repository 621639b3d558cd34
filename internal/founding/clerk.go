package founding

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A change cannot be undone, and the old shares go as it begins. If too few honest
// validators hold new ones by then, nothing is ever sealed again, and nobody can be
// mended. Signatures do not rule that out: the faulty third signs too, and a clerk
// can keep another third from their shares. So whoever signs a change sees to two
// things first: that enough have checked their pieces, and that the pieces are kept.

// enoughChecked reports whether the holders who were heard in the check round could
// seal without the faulty. The others may have had their complaints dropped, and
// the minutes cannot tell that from absence. Those that the signer knows to be
// away count among the faulty.
func (c *Ceremony) enoughChecked(away []string) error {
	if _, err := c.holdersNamed(away); err != nil {
		return err
	}
	var unheard []string
	for s, p := range c.parties[:c.holders] {
		if c.minutes[Checking][s] == nil && !slices.Contains(away, p.name) {
			unheard = append(unheard, p.name)
		}
	}
	if c.holders-len(unheard) >= c.threshold()+ballot.Liars(c.holders) {
		return nil
	}
	return fmt.Errorf("the minutes hold no check from %s, and if they were cheated the seals could stop for good. "+
		"Ask them yourself: name with --away those who took no part, and if any did, begin again with another clerk", strings.Join(unheard, ", "))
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
