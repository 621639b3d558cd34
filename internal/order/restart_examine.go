package order

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// An End says where a log ends. After a recovery it goes over the same heights again.
type End struct {
	Recovered int64 // the Unix time of the last recovery before its last block, or 0
	Height    uint64
}

// Before reports whether the log had yet to come to another end.
func (e End) Before(other End) bool {
	return cmp.Or(cmp.Compare(e.Recovered, other.Recovered), cmp.Compare(e.Height, other.Height)) < 0
}

// Examine holds all of a closed log to its checksums, and changes no file. It returns the height of its first block, and its end.
func Examine(ctx context.Context, dir string) (base uint64, end End, err error) {
	fs, err := pebblefs.Scratch(dir)
	if err != nil {
		return 0, end, err
	}
	d, err := openDisk(Config{Dir: dir, Logger: slog.New(slog.DiscardHandler)}, fs)
	if err != nil {
		return 0, end, err
	}
	if err = d.readAll(ctx); err == nil && d.height() > 0 {
		end, err = d.lastBlock()
	}
	return uint64(d.base.Load()), end, cmp.Or(err, d.close())
}

func (d *disk) lastBlock() (End, error) {
	data, err := d.block(d.height())
	if err != nil {
		return End{}, err
	}
	last, err := decodeDecided(data)
	if err != nil {
		return End{}, err
	}
	return End{max(listedIn(&last.block.Header).last().Time.Unix(), 0), uint64(d.height())}, nil
}

func (d *disk) readAll(ctx context.Context) error {
	it, err := d.db.NewIter(nil)
	if err != nil {
		return err
	}
	var blocks int64
	for more := it.First(); more && err == nil; more = it.Next() {
		if it.Key()[0] == blockPrefix {
			blocks++
		}
		_, err = d.getExpanded(d.base.Load(), bytes.Clone(it.Key()))
		err = cmp.Or(err, ctx.Err())
	}
	if failure := it.Close(); failure != nil {
		return durable.Failure(d.dir, failure)
	}
	if missing := d.height() + 1 - d.base.Load() - blocks; err == nil && missing > 0 {
		return durable.Failure(d.dir, durable.Corruptf("%d blocks are missing", missing))
	}
	return err
}
