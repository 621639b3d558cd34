package order

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// A Mark is a sign state as its file had it at one moment.
type Mark struct {
	file          string
	exists, sound bool
	state         signState
}

// ReadMark gives a mark that [Mark.IsLost] if the file is missing or damaged. A read that fails shows neither, and is an error.
func ReadMark(signStateFile string) (Mark, error) {
	m := Mark{file: signStateFile}
	file, err := os.ReadFile(signStateFile)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return m, fmt.Errorf("reading how far the key has signed: %w", err)
	}
	m.exists = true
	m.state, m.sound = lastSignState(file)
	return m, nil
}

// IsLost reports whether there is no sign state, as after a backup was restored.
func (m Mark) IsLost() bool { return !m.sound }

// IsUnused reports whether the mark is still the one that [Found] made for a key.
func (m Mark) IsUnused(key ed25519.PublicKey) bool { return m.state.Unused.Equal(key) }

// HasVoted reports whether the mark shows a signature. Such a one tells a recovery how far the log had come.
func (m Mark) HasVoted() bool { return m.state.Last.Height > 0 }

// HasVotedSince reports whether the mark shows a signature after a recovery from a height.
func (m Mark) HasVotedSince(height uint64) bool {
	return m.HasVoted() && m.state.Recoveries.last().Height >= int64(height)
}

// IsNewest reports whether a stopped node's rollback guard confirms the mark, which is then from no older image of its disk.
func (m Mark) IsNewest() bool {
	return m.sound && !m.state.Outdated && rollbackGuardOf(m.file).hear().confirms(m.state)
}

// Recoveries returns those that the mark knows of, oldest first.
func (m Mark) Recoveries() []Recovery { return m.state.Recoveries }

// History returns the [Block.History] that follows all of those recoveries.
func (m Mark) History() []byte { return m.state.Recoveries.list() }

// HadBlocks returns the height that the mark shows its log to have reached. If it is not sure, the log may have gone further.
func (m Mark) HadBlocks() (height uint64, sure bool) {
	s := m.state
	return uint64(max(s.Last.Height-1, s.Recoveries.last().Height)), m.sound && !s.Lost && !s.Outdated
}
