package order

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// A rollbackGuard is a note of a key's newest sign state, in the machine's memory. No image of a
// disk holds it, a killed process does not lose it, and a reboot does.
//
// From its disk alone a node cannot tell a rollback from a restart. With a rollback guard
// that agrees with the sign state, it can. Having none is always safe, and having a stale
// one is not, so one that cannot be kept up is removed.
//
// Messages to operators, and its environment variables, call it the witness.
type rollbackGuard struct {
	file string // empty if the machine has no place for it
}

// A guardNote is what a rollback guard says.
type guardNote struct {
	sum       string // of the sign state, if that is known to be the newest
	last      slot
	log       string // the sum of the log's name, since another network may have had this directory
	recovered int64  // when the sign state's latest recovery was
	surveyed  int64  // the sign state's Surveyed, until its node runs or is recovered
}

func guardNoteOf(log string, m signState) guardNote {
	t := guardNote{sum: m.sum(), last: m.Last, log: sumOf([]byte(log))}
	if n := len(m.Recoveries); n > 0 {
		t.recovered = m.Recoveries[n-1].Time.UnixNano()
	}
	return t
}

const (
	// guardDirVariable names a directory in memory to use in place of /dev/shm.
	// Set it on a system that has none, so that a halted log can restart unaided. It is unset since only the operator knows
	// such a place. Not measured; see journal/bugs/ST-24-no-place-for-witnesses.md.
	guardDirVariable = "TALLYHALL_WITNESS_DIR"
	// anywhereVariable lets a test keep its stand-in for a machine's memory on a disk.
	// Never set it elsewhere: such a rollback guard goes back with the disk's image. There is no gain to
	// measure; see journal/bugs/ST-26-witness-on-a-disk.md.
	anywhereVariable = "TALLYHALL_TEST_WITNESS_ON_DISK"
	// guardNoteFormat has one length, so that each write replaces the last whole.
	guardNoteFormat = "%s %020d %010d %02d %s %020d %020d\n"
	// noSum is written for a sum that is not known, and is that of nothing.
	noSum = "----------------"
)

// rollbackGuardOf returns the rollback guard of the sign state in a file.
func rollbackGuardOf(signStateFile string) rollbackGuard {
	home, _ := filepath.Abs(filepath.Dir(signStateFile))
	home, err := filepath.EvalSymlinks(home)
	if err != nil || misplacedGuard() {
		return rollbackGuard{}
	}
	dir := filepath.Join(cmp.Or(os.Getenv(guardDirVariable), "/dev/shm"), fmt.Sprint("tallyhall-", os.Getuid()))
	return rollbackGuard{filepath.Join(dir, fmt.Sprintf("%x", sha256.Sum256([]byte(home))))}
}

// misplacedGuard reports whether the directory that an operator has named is on a disk.
// A rollback guard would go back with that disk's image, and confirm the old sign state in it.
func misplacedGuard() bool {
	dir := os.Getenv(guardDirVariable)
	return dir != "" && os.Getenv(anywhereVariable) == "" && onDisk(dir)
}

// housed reports whether the rollback guard has a directory that no other user can write to. That is
// asked at each use: the system may clear it away, and anyone could then make one in its place.
func (w rollbackGuard) housed() bool {
	if w.file == "" {
		return false
	}
	dir := filepath.Dir(w.file)
	_ = os.Mkdir(dir, 0o700) // Lstat tells.
	info, err := os.Lstat(dir)
	return err == nil && info.Mode() == fs.ModeDir|0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Getuid()
}

// hear returns the zero note if there is none.
func (w rollbackGuard) hear() (t guardNote) {
	if !w.housed() {
		return t
	}
	said, _ := os.ReadFile(w.file)
	_, err := fmt.Sscanf(string(said), "%s %d %d %d %s %d %d\n", &t.sum, &t.last.Height, &t.last.Round, &t.last.Step, &t.log, &t.recovered, &t.surveyed)
	if err != nil {
		return guardNote{}
	}
	return t
}

// confirms reports whether a sign state is the newest. It may be one ahead, since it is written
// first. The signature that it was written for has then not left.
func (t guardNote) confirms(m signState) bool {
	return t.sum != "" && !m.Lost && (t.sum == m.sum() || t.sum == m.Follows)
}

// outdates reports whether the key has signed more than another note says, and no recovery has made that void.
func (t guardNote) outdates(other guardNote) bool {
	return t.log == other.log && t.recovered >= other.recovered && t.last.compare(other.last) > 0
}

// expect confirms a sign state that is about to be written, and follows none that is confirmed. Nothing else that it says changes until then.
func (w rollbackGuard) expect(m signState) error {
	t := w.hear()
	t.sum = m.sum()
	return w.note(t)
}

// note fails only if it has left a stale rollback guard behind.
func (w rollbackGuard) note(t guardNote) error {
	if !w.housed() {
		_ = os.Remove(w.file) // If it is not ours to remove, nor will it be heard.
		return nil
	}
	file, err := os.OpenFile(w.file, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = fmt.Fprintf(file, guardNoteFormat, cmp.Or(t.sum, noSum), t.last.Height, t.last.Round, t.last.Step, cmp.Or(t.log, noSum), t.recovered, t.surveyed)
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		return nil
	}
	if err := os.Remove(w.file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the witness of the mark can be neither written nor removed: %w", err)
	}
	return nil
}

// keepGuard is for a halted log, which needs its rollback guards most, and has no votes to renew them.
func (c *Comet) keepGuard() {
	for sleep(c.ctx, time.Second) {
		c.callers.RLock() // Nothing may be written once the log is closed.
		if c.Err() == nil {
			c.signer.replaceGuard()
		}
		c.callers.RUnlock()
	}
}
