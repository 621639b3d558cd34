package founding

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	charterFile = "charter.json"
	maxCard     = 4 << 10
	maxCharter  = 16 << 20
)

// A Folder is a ceremony as it lies in a directory that all founders can see:
//
//	charter.json
//	deal.NAME, check.NAME, answer.NAME, sign.NAME    each founder's messages
//	minutes-deal, minutes-check, …                   those that count, in full
//	mend.NAME+HELPER                                 afterwards, for one that was cheated
//
// Nothing in it is secret, and nothing is trusted.
type Folder struct {
	*Ceremony
	dir string
}

// ReadCard reads a card from a file.
func ReadCard(path string) (Card, error) {
	file, err := read(path, maxCard)
	if err != nil {
		return Card{}, err
	}
	card, err := ParseCard(file)
	if err != nil {
		return Card{}, fmt.Errorf("%s: %w", path, err)
	}
	return card, nil
}

// Convene puts a charter in dir. If the same one is there, it changes nothing.
func Convene(dir string, charter Charter) (*Folder, error) {
	file, err := charter.Encode()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, charterFile)
	if other, err := read(path, maxCharter); err == nil && !bytes.Equal(other, file) {
		return nil, fmt.Errorf("%s is another charter: it has other cards or other terms", path)
	} else if err != nil {
		if err := errors.Join(os.MkdirAll(dir, 0o755), publish(path, file)); err != nil {
			return nil, err
		}
	}
	return Open(dir)
}

// Open reads a folder's charter, and checks all of its minutes.
func Open(dir string) (*Folder, error) {
	path := filepath.Join(dir, charterFile)
	charter, err := read(path, maxCharter)
	if err != nil {
		return nil, fmt.Errorf("%s holds no charter: %w", dir, err)
	}
	f := &Folder{dir: dir}
	if f.Ceremony, err = Begin(charter); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for f.Round() < Founded {
		minutes, err := read(f.minutesFile(), (f.maxMessage()+8)*len(f.Charter.Cards))
		if errors.Is(err, os.ErrNotExist) {
			break
		} else if err == nil {
			err = f.Admit(minutes)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.minutesFile(), err)
		}
	}
	return f, nil
}

func (f *Folder) minutesFile() string { return filepath.Join(f.dir, "minutes-"+f.Round().String()) }

// MessageFile is where a founder's message for the open round belongs.
func (f *Folder) MessageFile(name string) string {
	return filepath.Join(f.dir, f.Round().String()+"."+name)
}

// Post puts a founder's message in its place.
func (f *Folder) Post(name string, message []byte) error {
	return publish(f.MessageFile(name), message)
}

// Gather returns the minutes that would close the open round now, and says of
// each founder whom they leave out why.
func (f *Folder) Gather() (minutes []byte, missing map[string]string) {
	missing = map[string]string{}
	for v, card := range f.Charter.Cards {
		signed, err := read(f.MessageFile(card.Name), f.maxMessage())
		if errors.Is(err, os.ErrNotExist) {
			missing[card.Name] = "it has not spoken"
		} else if err != nil {
			missing[card.Name] = err.Error()
		} else if m, err := f.open(signed); err != nil {
			missing[card.Name] = "its file does not count: " + err.Error()
		} else if int(m.From) != v {
			missing[card.Name] = "its file is another founder's"
		} else {
			minutes = append(minutes, record.Encode(signed)...)
		}
	}
	return minutes, missing
}

// Close ends the open round with these minutes, and publishes them.
func (f *Folder) Close(minutes []byte) error {
	path := f.minutesFile()
	if err := f.Admit(minutes); err != nil {
		return err
	}
	return publish(path, minutes)
}

// read reads a file that anyone may have put there: a pipe, say, or a huge one.
func read(path string, limit int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || info.Size() > int64(limit) {
		return nil, fmt.Errorf("%s is not a plain file of at most %d bytes", path, limit)
	}
	return io.ReadAll(io.LimitReader(file, int64(limit)))
}

// publish writes a file whole, and never through a link that another left in its place.
func publish(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
