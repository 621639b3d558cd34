package order

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Examine holds all of a closed log to its checksums, and changes no file. It returns the heights of its first and last block.
func Examine(ctx context.Context, dir string) (base, head uint64, err error) {
	fs, err := pebblefs.Scratch(dir)
	if err != nil {
		return 0, 0, err
	}
	d, err := openDisk(Config{Dir: dir, Logger: slog.New(slog.DiscardHandler)}, fs)
	if err != nil {
		return 0, 0, err
	}
	return uint64(d.base.Load()), uint64(d.height()), cmp.Or(d.readAll(ctx), d.close())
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
