package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A backup is one run of that command. For a folder, file is the folder's own file.
type backup struct {
	dir, file                     string
	isFolder, withData, encrypted bool
}

// save replaces the earlier backup only once the new one is whole.
func (b backup) save(ctx context.Context) (err error) {
	h, err := home.LoadSettings(b.dir)
	if err != nil {
		return err
	}
	draft, err := durable.OpenDraft(b.file)
	if err != nil {
		return err
	}
	defer draft.Close()
	earlier, err := custody.EarlierAt(h, b.file)
	if err != nil {
		return b.refusal(err)
	} else if earlier.HasOtherSecrets {
		if err := home.CheckSecrets(b.dir); err != nil {
			return b.refusal(fmt.Errorf("its keys differ from those in %s, which cannot be shown to be sound: %v", b.dir, err))
		}
	}
	write := func(w io.Writer) error { return b.write(ctx, h, earlier, w) }
	if b.isFolder {
		folder, openErr := home.OpenFolder(filepath.Dir(b.file))
		if openErr != nil {
			return openErr
		}
		defer func() { err = cmp.Or(err, folder.Close()) }()
		earlier.Held, write = folder.Held(), splitting(folder, write)
	}
	if b.encrypted {
		write = encrypting(write)
	}
	if err := write(draft); err != nil {
		return err
	}
	return draft.Save()
}

func (b backup) refusal(reason error) error {
	return fmt.Errorf("nothing was saved, since that would destroy %s: %w\nBack up to another file or folder, or move that one away first", b.file, reason)
}

// write has the node write the backup if it is running, and otherwise keeps it from starting.
func (b backup) write(ctx context.Context, h *home.Home, earlier custody.Earlier, w io.Writer) error {
	if withData, err := b.takesData(h, earlier); err != nil {
		return err
	} else if !withData && earlier.HasData {
		return b.refusal(errors.New("it holds the log and the results, and the new backup would not"))
	} else if !withData {
		return h.Archive(w, "")
	}
	stream, err := control.Open(ctx, b.dir, control.Backup, earlier)
	if err == nil {
		defer stream.Close()
		return custody.Save(h, filepath.Dir(b.file), w, stream)
	} else if errors.Is(err, control.ErrNoAnswer) {
		return fmt.Errorf("%w\nA node that is stopped can be backed up too", err)
	} else if !errors.Is(err, control.ErrNotRunning) {
		return err
	}
	lock, err := h.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	return custody.BackUpClosed(ctx, h, earlier, w)
}

// takesData loads the genesis, and reports whether the backup must have data. A validator that has never run has none.
func (b backup) takesData(h *home.Home, earlier custody.Earlier) (bool, error) {
	_, err := os.Lstat(h.Data())
	hasData := !errors.Is(err, os.ErrNotExist)
	if err := h.LoadGenesis(); errors.Is(err, os.ErrNotExist) && !hasData {
		return false, nil // It is from before the founding.
	} else if err != nil {
		return false, err
	}
	if _, err := home.Load(b.dir); err != nil && !h.IsLocked() {
		return false, fmt.Errorf("nothing was saved, since no node could start on these files: %w", err)
	}
	mark, err := h.Mark()
	return b.withData && (hasData || earlier.HasData || mark.HasVoted()), err // Data that is missing is then lost, and not yet to come.
}

// splitting moves the files that never change into a folder's parts, and writes the rest.
func splitting(folder *home.Folder, write func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		whole, sink := io.Pipe()
		written := make(chan error, 1)
		go func() {
			err := write(sink)
			written <- err
			sink.CloseWithError(err)
		}()
		err := folder.Split(whole, w)
		whole.CloseWithError(err)
		return cmp.Or(<-written, err)
	}
}

func encrypting(write func(io.Writer) error) func(io.Writer) error {
	return func(file io.Writer) error {
		w, err := home.Encrypting(file)
		if err != nil {
			return err
		}
		return errors.Join(write(w), w.Close())
	}
}
