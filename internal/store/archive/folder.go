package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"
)

// A folder is a directory that others may write to, so no link in it is followed out of it, and no pipe is waited for.
// It is never made here: one that is missing may be on a disk that is not mounted.
type folder struct{ dir, draft string }

// Operators who share a folder do so through its group.
const dirMode, fileMode = 0o770, 0o640

func (f folder) open() (*os.Root, error) {
	root, err := os.OpenRoot(f.dir)
	if err != nil {
		return nil, fmt.Errorf("its directory cannot be opened: %v", errors.Unwrap(err)) // That does not show any object to be missing.
	}
	return root, nil
}

func (f folder) use(name string, use func(*os.File) error) error {
	root, err := f.open()
	if err != nil {
		return err
	}
	defer root.Close()
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

func (f folder) get(_ context.Context, name string, offset, size int64) (got []byte, err error) {
	err = f.use(name, func(file *os.File) error {
		got = make([]byte, size)
		n, err := file.ReadAt(got, offset)
		got = got[:n]
		if err == io.EOF {
			return nil
		}
		return err
	})
	return got, err
}

func (f folder) list(_ context.Context, dir string) (names []string, err error) {
	err = f.use(dir, func(file *os.File) (err error) {
		names, err = file.Readdirnames(0)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (f folder) put(_ context.Context, name string, content *io.SectionReader) error {
	root, err := f.open()
	if err != nil {
		return err
	}
	defer root.Close()
	if err := cmp.Or(root.MkdirAll(path.Dir(f.draft), dirMode), root.MkdirAll(path.Dir(name), dirMode), root.RemoveAll(f.draft)); err != nil {
		return err
	}
	file, err := root.OpenFile(f.draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, content, content.Size())
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return cmp.Or(err, root.Remove(f.draft))
	}
	err = root.Rename(f.draft, name)
	for name != "." && err == nil {
		name = path.Dir(name)
		err = f.use(name, (*os.File).Sync)
	}
	return err
}
