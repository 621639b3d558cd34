package order

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

type punctual struct{}

func (punctual) onVoting(*cmtproto.Vote) time.Time { return time.Now().UTC() }

// restarts returns a function that starts a signer from one sign state, again and again.
func restarts(t *testing.T) func() *signer {
	cfg := newCluster(t, 1).configs[0]
	if err := cfg.complete(); err != nil {
		t.Fatal(err)
	}
	return func() *signer {
		m, err := readSignState(cfg)
		if err != nil {
			t.Fatal(err)
		}
		return newSigner(cfg, m, punctual{}, func(err error) { t.Error(err) })
	}
}

func voteFor(step cmtproto.SignedMsgType, height int64, block string) *cmtproto.Vote {
	return &cmtproto.Vote{Type: step, Height: height, BlockID: cmtproto.BlockID{Hash: bytes.Repeat([]byte(block), 32)}}
}

func expect(t *testing.T, s *signer, v *cmtproto.Vote, want error) {
	t.Helper()
	if err := s.SignVote("test", v); !errors.Is(err, want) {
		t.Fatalf("height %d: got %v, want %v", v.Height, err, want)
	}
}

func TestTheSignerUsesEachSlotOnce(t *testing.T) {
	virtual.Parallel(t, testTheSignerUsesEachSlotOnce)
}

func testTheSignerUsesEachSlotOnce(t *testing.T) {
	restart := restarts(t)
	vote := func(height int64, block string) *cmtproto.Vote { return voteFor(cmtproto.PrevoteType, height, block) }
	s, first, again := restart(), vote(5, "a"), vote(5, "a")
	s.clearAbove(4)
	expect(t, s, vote(4, "a"), errNotCleared)
	expect(t, s, first, nil)

	s = restart()
	s.clearOnly("test", 5)
	expect(t, s, vote(5, "b"), errSignedAlready)
	expect(t, s, again, nil)
	if !bytes.Equal(first.Signature, again.Signature) {
		t.Error("a replayed vote differs from the first")
	}
	expect(t, s, vote(6, "a"), errNotCleared)

	// A peer shows a vote that the sign state lacks, which rules out the exception.
	s.onStrayVote(&types.Vote{Type: cmtproto.PrevoteType, Height: 7})
	s.clearOnly("test", 7)
	expect(t, s, vote(7, "a"), errNotCleared)
}

func TestOnlyASignerThatHasForgottenNothingMayRevive(t *testing.T) {
	virtual.Parallel(t, testOnlyASignerThatHasForgottenNothingMayRevive)
}

func testOnlyASignerThatHasForgottenNothingMayRevive(t *testing.T) {
	restart := restarts(t)
	sure := func(s *signer, what string, want map[int64]bool) {
		t.Helper()
		for height, want := range want {
			if doubt := s.doubt(height, 1); (doubt == nil) != want {
				t.Errorf("%s, at height %d: %v", what, height, doubt)
			}
		}
	}
	s := restart()
	sure(s, "a founder", map[int64]bool{1: true, 2: false})
	s.clearAbove(4)
	expect(t, s, voteFor(cmtproto.PrevoteType, 5, "a"), nil)
	sure(restart(), "after a prevote", map[int64]bool{4: false, 5: true, 6: true})

	expect(t, s, voteFor(cmtproto.PrecommitType, 5, "a"), nil)
	s = restart()
	s.endReplay()
	expect(t, s, voteFor(cmtproto.PrecommitType, 5, "a"), nil)
	sure(s, "locked, with no record of it", map[int64]bool{4: false, 5: false, 6: true})
	s = restart()
	expect(t, s, voteFor(cmtproto.PrecommitType, 5, "a"), nil)
	sure(s, "locked, and having replayed that", map[int64]bool{5: true})
}

func TestATornLineOfTheSignStateIsPassedOver(t *testing.T) {
	virtual.Parallel(t, testATornLineOfTheSignStateIsPassedOver)
}

func testATornLineOfTheSignStateIsPassedOver(t *testing.T) {
	restart := restarts(t)
	for height := int64(1); height < 8; height += 3 {
		s := restart()
		s.clearAbove(0)
		for i := range int64(3) {
			expect(t, s, voteFor(cmtproto.PrevoteType, height+i, "a"), nil)
		}
		file, _ := os.ReadFile(s.cfg.SignStateFile)
		if err := os.WriteFile(s.cfg.SignStateFile, append(file, `{"last":{"hei`...), 0o600); err != nil {
			t.Fatal(err)
		}
		if signed, _ := restart().signed(); signed != height+2 {
			t.Fatalf("having signed at height %d, it remembers %d", height+2, signed)
		}
	}
}

func TestNothingIsSignedOnceTheDiskCannotBeSynced(t *testing.T) {
	virtual.Test(t, testNothingIsSignedOnceTheDiskCannotBeSynced)
}

func testNothingIsSignedOnceTheDiskCannotBeSynced(t *testing.T) {
	s := restarts(t)()
	s.clearAbove(0)
	if err := (&notebook{disk: &disk{watch: unwatched{}}, signer: s}).FlushAndSync(); err == nil {
		t.Fatal("a closed disk was synced")
	}
	if err := s.SignProposal("test", &cmtproto.Proposal{Height: 1}); !errors.Is(err, errNotCleared) {
		t.Errorf("signing a proposal: %v", err)
	}
}

// The power fails as each signature leaves, and takes all that was not synced. That
// is done often enough to meet both ways of writing the sign state, and each after the other.
func TestASignatureLeavesOnlyOnceItsSignStateIsOnTheDisk(t *testing.T) {
	virtual.Parallel(t, testASignatureLeavesOnlyOnceItsSignStateIsOnTheDisk)
}

func testASignatureLeavesOnlyOnceItsSignStateIsOnTheDisk(t *testing.T) {
	restart, disk := restarts(t), vfs.NewCrashableMem()
	s := restart()
	onDisk := s.cfg.SignStateFile
	s.disk, s.cfg.SignStateFile = disk, "/signed"
	s.clearAbove(0)
	expectSignState := func(want slot) {
		t.Helper()
		file, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open(s.cfg.SignStateFile)
		if err != nil {
			t.Fatalf("after signing at %+v: %v", want, err)
		}
		left, err := io.ReadAll(file)
		if err = errors.Join(err, os.WriteFile(onDisk, left, 0o600)); err != nil {
			t.Fatal(err)
		}
		if got := restart().signState.Last; got != want {
			t.Fatalf("it signed at %+v, and the disk says %+v", want, got)
		}
	}
	for height := int64(1); height <= 100; height++ {
		if err := s.SignProposal("test", &cmtproto.Proposal{Height: height}); err != nil {
			t.Fatal(err)
		}
		expectSignState(slot{height, 0, 0})
		for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			expect(t, s, voteFor(step, height, "a"), nil)
			expectSignState(slot{height, 0, step})
		}
	}
}

// One bit flips in the file that says how far the key has signed: the first digit of the height, 1, becomes 9.
func TestAFlippedBitInTheSignStateDoesNotSilenceANode(t *testing.T) {
	virtual.Parallel(t, testAFlippedBitInTheSignStateDoesNotSilenceANode)
}

func testAFlippedBitInTheSignStateDoesNotSilenceANode(t *testing.T) {
	c := newCluster(t, 4).run()
	for height := int64(0); height < 100; height, _ = c.nodes[0].signer.signed() {
		c.order(0)
	}
	c.stop(0)
	file, _ := os.ReadFile(c.configs[0].SignStateFile)
	field := []byte(`{"last":{"height":`)
	file[bytes.LastIndex(file, field)+len(field)] ^= 8
	if err := os.WriteFile(c.configs[0].SignStateFile, file, 0o600); err != nil {
		t.Fatal(err)
	}
	c.start(0)
	c.awaitVoting(0)
	c.stop(1) // Three of four are running, and say that they vote.
	time.Sleep(time.Second)
	head := c.nodes[2].Head()
	c.append(2)
	for end := time.Now().Add(25 * time.Second); c.nodes[2].Head() == head && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	if c.nodes[2].Head() == head {
		t.Errorf("no block for 25 s, and no node says why\n%s", c)
	}
}

// A sign state that went back by one line would let the key sign that slot again.
func TestNoFlippedBitTakesASignStateBack(t *testing.T) {
	virtual.Parallel(t, testNoFlippedBitTakesASignStateBack)
}

func testNoFlippedBitTakesASignStateBack(t *testing.T) {
	s := restarts(t)()
	s.clearAbove(0)
	expect(t, s, voteFor(cmtproto.PrevoteType, 1, "a"), nil)
	expect(t, s, voteFor(cmtproto.PrevoteType, 2, "a"), nil)
	sound, _ := os.ReadFile(s.cfg.SignStateFile)
	for bit := range 8 * len(sound) {
		file := bytes.Clone(sound)
		file[bit/8] ^= 1 << (bit % 8)
		err := os.WriteFile(s.cfg.SignStateFile, file, 0o600)
		if m, failed := readSignState(s.cfg); errors.Join(err, failed) != nil || !m.Lost && m.sum() != s.signState.sum() {
			t.Fatalf("with bit %d flipped, the sign state is %+v: %v", bit, m, errors.Join(err, failed))
		}
	}
}

// An operator runs init on a new machine, and then restores an older key into that directory.
func TestTheSignStateOfAnUnusedKeyIsNoOtherKeysSignState(t *testing.T) {
	public, unused, _ := ed25519.GenerateKey(nil)
	_, restored, _ := ed25519.GenerateKey(nil)
	file := newSignStateFile(t)
	if err := Found(file, public); err != nil {
		t.Fatal(err)
	}
	if m, err := readSignState(Config{SignStateFile: file, Key: unused}); err != nil || m.Lost {
		t.Errorf("its own key has no sign state: %v", err)
	}
	if m, err := readSignState(Config{SignStateFile: file, Key: restored}); err != nil || !m.Lost {
		t.Errorf("another key is taken never to have voted: %v", err)
	}
}

// The first key was lost before its ceremony, and its operator makes a new card.
func TestANewKeyGetsItsOwnSignStateBesideAnothers(t *testing.T) {
	first, _, _ := ed25519.GenerateKey(nil)
	public, second, _ := ed25519.GenerateKey(nil)
	file := newSignStateFile(t)
	if err := errors.Join(Found(file, first), Found(file, public)); err != nil {
		t.Fatal(err)
	}
	if m, err := readSignState(Config{SignStateFile: file, Key: second}); err != nil || m.Lost {
		t.Errorf("its sign state counts as lost: %v", err)
	}
}
