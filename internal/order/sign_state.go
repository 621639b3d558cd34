package order

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A slot is a place for one signature. Signing two things in a slot is the
// fault that could fork the log.
type slot struct {
	Height int64                  `json:"height"`
	Round  int32                  `json:"round"`
	Step   cmtproto.SignedMsgType `json:"step"` // 0 for a proposal, then prevote and precommit
}

func (s slot) compare(t slot) int {
	return cmp.Or(cmp.Compare(s.Height, t.Height), cmp.Compare(s.Round, t.Round), cmp.Compare(s.Step, t.Step))
}

// A signState says how far a key has signed. It is kept beside that key, and not with
// the log's data, so that it tells an old disk from a current one. It is durable
// before each signature leaves the signer.
//
// A sign state that was rolled back together with the data cannot be told from a true
// one, but by its [rollbackGuard].
//
// Messages to operators call it the mark.
type signState struct {
	Last  slot      `json:"last"`            // zero if it has signed nothing since its founding, or a recovery
	Time  time.Time `json:"time,omitzero"`   // of the latest vote
	Votes [][]byte  `json:"votes,omitempty"` // the newest few at that height
	Lock  []byte    `json:"lock,omitempty"`  // its newest precommit of a block at that height

	Recoveries recoveries `json:"recoveries,omitempty"`
	// Released are votes from which a recovery freed the key, though they are dated too late to be void. See sign_released.go.
	Released [][]byte `json:"released,omitempty"`

	Follows string `json:"follows,omitempty"` // the sum of the sign state before

	// Surveyed is when its operator first came to a recovery with this sign state. The sign state may
	// be an old one, so the key may have voted until then, after any older recovery.
	Surveyed time.Time `json:"surveyed,omitzero"`

	// Unused is the key for which [Found] made the sign state, until that signs. Another may be put beside it.
	Unused ed25519.PublicKey `json:"unused,omitempty"`

	// Line tells this sign state and its successors from others of the same key, and is named by its runs' nonces.
	// It is zero for the sign state that was made with the key, and drawn anew when a sign state is lost.
	Line uint64 `json:"line,omitempty"`
	// Cleared is the height of the last block that cleared a run of this line, since the latest recovery.
	Cleared int64 `json:"cleared,omitempty"`
	// Outdated means that the key was seen to have gone on without this sign state. See sign_outdated.go.
	Outdated bool `json:"outdated,omitempty"`

	Lost bool `json:"lost,omitempty"` // there was no file, so nothing is known
}

func lostSignState() signState {
	var line [8]byte
	rand.Read(line[:])
	return signState{Lost: true, Line: binary.BigEndian.Uint64(line[:])}
}

// Found writes the sign state of a key that has just been made, in place of any other key's. That
// lets it vote at its first height without first proving that it never has:
// height 1 for a founder, and the first of its epoch for a newcomer.
//
// Only the key's maker may call it. A key that is read from a disk may be a copy of one that has voted.
func Found(signStateFile string, key ed25519.PublicKey) error {
	return signState{Unused: key}.begin(signStateFile)
}

// Unconfirm parts a sign state from its rollback guard, as a reboot would, since its key may have run elsewhere meanwhile.
// It changes the sign state, because the node may keep its rollback guard where the caller does not look.
func Unconfirm(signStateFile string) error {
	m, err := ReadMark(signStateFile)
	if err != nil || m.IsLost() {
		return err
	}
	return m.state.unconfirmed().save(vfs.Default, signStateFile)
}

// unconfirmed returns the sign state so changed that no rollback guard knows it.
func (m signState) unconfirmed() signState {
	m.Follows = sumOf([]byte(rand.Text()))
	return m
}

// begin saves a sign state that is known to be the newest.
func (m signState) begin(signStateFile string) error {
	if err := m.save(vfs.Default, signStateFile); err != nil {
		return err
	}
	return rollbackGuardOf(signStateFile).note(guardNoteOf("", m)) // With no vote, it is of no log yet.
}

// A line of the sign state's file is the sign state in JSON, a space, and the sum of that JSON.
const sumBytes = 16

func sumOf(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:sumBytes/2])
}

func (m signState) sum() string {
	text, _ := json.Marshal(m) // If it fails, so has writing the sign state.
	return sumOf(text)
}

// parseSignState reads one line, if it is sound. Its last byte, which ends it, may be anything.
func parseSignState(line []byte) (m signState, ok bool) {
	text, rest, _ := bytes.Cut(line, []byte(" "))
	if !bytes.HasPrefix(rest, []byte(sumOf(text))) || len(rest) > sumBytes+1 {
		return m, false
	}
	err := json.Unmarshal(text, &m)
	return m, err == nil
}

func readSignState(cfg Config) (signState, error) {
	m, err := ReadMark(cfg.SignStateFile)
	if err != nil {
		return signState{}, err
	} else if m.exists && m.IsLost() {
		cfg.Logger.Warn("the mark of what this key has signed is damaged, and counts as lost", "file", cfg.SignStateFile)
	}
	if m.IsLost() || m.state.Unused != nil && !m.state.Unused.Equal(cfg.Key.Public()) {
		return lostSignState(), nil
	}
	return m.state, nil
}

func lastSignState(file []byte) (signState, bool) {
	// A signature whose line is torn never left. But a line that only lacks its end may be one whose end was damaged.
	end := bytes.LastIndexByte(file, '\n')
	whole, torn := file[:max(0, end)], file[end+1:]
	if m, ok := parseSignState(torn); ok {
		return m, true
	}
	return parseSignState(whole[bytes.LastIndexByte(whole, '\n')+1:])
}

// save makes the sign state its file's only line.
func (m signState) save(disk vfs.FS, signStateFile string) error {
	return m.write(func(line []byte) error {
		draft, err := disk.Create(signStateFile+".new", vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		} else if err := appendAndSync(draft, line); err != nil {
			return err
		} else if err := disk.Rename(signStateFile+".new", signStateFile); err != nil {
			return err
		}
		dir, err := disk.OpenDir(disk.PathDir(signStateFile))
		if err != nil {
			return err
		}
		return errors.Join(dir.Sync(), dir.Close())
	})
}

// add makes the sign state its file's last line, which takes one sync where save takes two.
func (m signState) add(disk vfs.FS, signStateFile string) error {
	return m.write(func(line []byte) error {
		file, err := disk.OpenReadWrite(signStateFile, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return appendAndSync(file, line)
	})
}

// appendAndSync also closes the file.
func appendAndSync(file vfs.File, line []byte) error {
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(line, info.Size())
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (m signState) write(put func(line []byte) error) error {
	text, err := json.Marshal(m)
	if err == nil {
		err = put(fmt.Appendf(nil, "%s %s\n", text, sumOf(text)))
	}
	if err != nil {
		return fmt.Errorf("noting a signature (if the disk is full, make room and start the node again): %w", err)
	}
	return nil
}

// after returns the sign state with a later slot used, for a vote or else for a proposal.
func (m signState) after(at slot, vote *cmtproto.Vote) signState {
	const kept = 4 // two rounds
	m.Follows = m.sum()
	if at.Height > m.Last.Height {
		m.Votes, m.Lock = nil, nil
	}
	m.Last, m.Lost, m.Outdated, m.Surveyed, m.Unused = at, false, false, time.Time{}, nil
	m.Released = releasedBeyond(m.Released, at)
	if vote != nil {
		m.Votes, m.Time = append(m.Votes[max(0, len(m.Votes)-kept+1):len(m.Votes):len(m.Votes)], encode(vote)), vote.Timestamp
	}
	if locks(vote) {
		m.Lock = encode(vote)
	}
	return m
}

// heeding returns the sign state in a history, and whether that has recoveries which it lacked.
func (m signState) heeding(all recoveries) (_ signState, lacked bool) {
	news := slices.DeleteFunc(slices.Clone(all), m.Recoveries.has)
	if news.void(m.Last.Height, m.Time) {
		m = signState{Time: m.Time, Line: m.Line}
	}
	if len(news) > 0 {
		m.Cleared = 0 // Heights begin again, and no older nonce counts.
	}
	m.Recoveries = all
	return m, len(news) > 0
}

// locks reports whether a vote binds its key to a block for the rest of the height.
func locks(vote *cmtproto.Vote) bool {
	return vote != nil && vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
}

// lock returns the vote that binds the key, or nil.
func (m signState) lock() *types.Vote {
	var vote cmtproto.Vote
	if len(m.Lock) == 0 || vote.Unmarshal(m.Lock) != nil {
		return nil
	}
	lock, _ := types.VoteFromProto(&vote)
	return lock
}

// votes returns those that it has kept.
func (m signState) votes() []*cmtproto.Vote { return decodeVotes(m.Votes) }

func decodeVotes(encoded [][]byte) (votes []*cmtproto.Vote) {
	for _, data := range encoded {
		if vote := new(cmtproto.Vote); vote.Unmarshal(data) == nil {
			votes = append(votes, vote)
		}
	}
	return votes
}
