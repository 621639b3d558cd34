package order

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/tallyhall/tallyhall/internal/durable"
)

var diskConfig = Config{Dir: "log", Logger: slog.New(slog.DiscardHandler), Watch: unwatched{}}

const joinedAt = 20

// made returns a block whose one entry begins with its height. It proves nothing.
func made(height int64, size int) (decided, sm.State) {
	set := rosterByAddress(1, "test").set
	block := types.MakeBlock(height, types.Txs{bytes.Repeat([]byte{byte(height)}, size)}, &types.Commit{}, nil)
	block.Version.Block, block.ValidatorsHash, block.ProposerAddress = version.BlockProtocol, set.Hash(), set.Proposer.Address
	raw, _ := block.ToProto()
	parts := types.NewPartSetFromData(encode(raw), types.BlockPartSizeBytes)
	commit := &types.Commit{
		Height: height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()},
		Signatures: []types.CommitSig{types.NewCommitSigAbsent()},
	}
	return decided{block, commit, encode(raw)}, sm.State{
		InitialHeight: 1, LastBlockHeight: height, ConsensusParams: *consensusParams(), Validators: set, NextValidators: set, LastValidators: set,
		LastHeightValidatorsChanged: height + epochDelay, LastHeightConsensusParamsChanged: height + 1,
	}
}

// save writes a block and then its state, as CometBFT does.
func (d *disk) save(height int64, size int) (err error) {
	defer func() { err = cmp.Or(context.Cause(d.fate), err) }()
	defer catch(&err)
	last, state := made(height, size)
	d.blocks.SaveBlock(last.block, types.NewPartSetFromData(last.raw, types.BlockPartSizeBytes), last.commit)
	return d.states.Bootstrap(state)
}

// live takes a disk through blocks, flushes, pruning, a restart and a join. It
// tells promise of each height that it has saved.
func live(fs vfs.FS, promise func(saved int64)) error {
	d, err := openDisk(diskConfig, fs)
	for height := int64(1); height <= 6 && err == nil; height++ {
		if err := d.save(height, 1<<(2*height)); err != nil { // some in tables, some apart
			return err
		}
		promise(height)
		switch height {
		case 2, 5:
			err = d.attempt(d.db.Flush)
		case 3:
			if err = d.close(); err == nil {
				d, err = openDisk(diskConfig, fs)
			}
		case 4:
			err = d.prune(d.blocks, 3)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(d.startAt(made(joinedAt, 1)), d.close())
}

// checkRemains expects a prefix of what live wrote, with all that it promised.
func checkRemains(fs vfs.FS, promised int64) error {
	d, err := openDisk(diskConfig, fs)
	if err != nil {
		return err
	}
	defer d.close()
	if d.height() < promised {
		return fmt.Errorf("it promised height %d, and has %d", promised, d.height())
	}
	if base := d.base.Load(); base != 1 && base != 3 && base != joinedAt {
		return fmt.Errorf("its first block is %d", base)
	}
	for height := d.base.Load(); height <= d.stored(); height++ {
		var block cmtproto.Block
		data, err := d.block(height)
		if err = cmp.Or(err, block.Unmarshal(data)); err != nil || block.Data.Txs[0][0] != byte(height) {
			return fmt.Errorf("block %d is %x: %v", height, data, err)
		}
	}
	return nil
}

// The power fails just before each write in turn, and keeps none, half or all
// of what was not synced.
func TestPowerLossAtEachWriteKeepsWhatWasPromised(t *testing.T) {
	t.Parallel()
	type crash struct {
		disk     vfs.FS
		promised int64
	}
	var mu sync.Mutex
	var crashes []crash
	var promised atomic.Int64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	err := live(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for kept := 0; kept <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; kept += 50 {
			before := promised.Load()
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), before})
		}
		return nil
	})), promised.Store)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(len(crashes), "crashes")
	for i, c := range crashes {
		if err := checkRemains(c.disk, c.promised); err != nil {
			t.Fatalf("crash %d: %v", i, err)
		}
	}
}

// Large blocks are kept outside Pebble's tables, and pruning must reach them there.
func TestPruningFreesTheDisk(t *testing.T) {
	t.Parallel()
	d, err := openDisk(diskConfig, vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	const blocks, size = 100, 64 << 10
	for height := 1; height <= blocks; height++ {
		if err = errors.Join(err, d.save(int64(height), size)); height%10 == 0 {
			err = errors.Join(err, d.db.Flush())
		}
	}
	err = errors.Join(err, d.prune(d.blocks, blocks-9), d.db.Compact(t.Context(), key(blockPrefix), key(blockPrefix+1), false))
	last, failed := d.block(blocks)
	if err = errors.Join(err, failed); err != nil || !bytes.Contains(last, bytes.Repeat([]byte{blocks}, size)) {
		t.Fatalf("the last block has %d bytes: %v", len(last), err)
	}
	if kept := d.db.Metrics().BlobFiles.LiveSize; kept < 10*size || kept > 20*size {
		t.Errorf("%d bytes are kept for ten blocks of %d", kept, size)
	}
}

func TestADiskThatFillsAtEachWriteSaysSo(t *testing.T) {
	t.Parallel()
	for room := int64(0); ; room++ {
		var writes, promised atomic.Int64
		disk := vfs.NewCrashableMem()
		err := live(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), promised.Store)
		if err == nil {
			t.Log(room, "failures")
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "make room") {
			t.Fatalf("after %d writes: %v", room, err)
		}
		if err := checkRemains(disk.CrashClone(vfs.CrashCloneCfg{}), promised.Load()); err != nil {
			t.Fatalf("after %d writes: %v", room, err)
		}
	}
}

func TestAStateThatRefersToALostRecordIsDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).run()
	c.flow(0, 5)
	err := c.nodes[0].disk.section(statePrefix).DeleteSync([]byte("validatorsKey:1"))
	if err != nil {
		t.Fatal(err)
	}
	_ = c.nodes[0].Close() // Consensus may have met the damage already.
	if c.nodes[0], err = open(c.configs[0], c.disks[0]); !errors.As(err, new(*durable.Damage)) {
		t.Errorf("opening it gives %v", err)
	}
}
