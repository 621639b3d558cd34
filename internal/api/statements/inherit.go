package statements

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// inheritedFile is where an operator puts the texts of a validator that has left, if
// its node could not [Bequeath] them. It may have had the last copy of some.
const inheritedFile = "inherited"

// inherit adopts the texts in that file, if there is one, and then destroys it.
func (k *Keeper) inherit(ctx context.Context) error {
	path := filepath.Join(k.safe.dir, inheritedFile)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err = errors.Join(err, k.rules.Sync(ctx)); err != nil {
		return err
	}
	var entries []Entry
	read, err := scan(file, 0, info.Size(), func(_ slot, e *Entry) (err error) {
		entries = append(entries, *e)
		if len(entries) == maxOffered {
			entries, err = nil, k.adopt(ctx, entries)
		}
		return err
	})
	if err == nil {
		err = k.adopt(ctx, entries)
	}
	zeros := make([]byte, 1<<16)
	for at := int64(0); err == nil && at < info.Size(); at += int64(len(zeros)) {
		_, err = file.WriteAt(zeros, at)
	}
	if err != nil {
		return err
	}
	k.logger.Info("inherited another validator's statements", "bytes", read, "unreadable", info.Size()-read)
	return errors.Join(file.Sync(), os.Remove(path))
}
