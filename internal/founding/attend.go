package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	leastPause = 200 * time.Millisecond // between two looks at a folder
	pauseRatio = 4                      // or this many times as long as a look takes
)

// Meet is [Convene] for founders who each write the charter. If it has no time,
// it takes that of the charter in dir, or else the present.
func Meet(dir string, charter Charter) (folder *Folder, err error) {
	if !charter.Time.IsZero() {
		return Convene(dir, charter)
	}
	for range 2 { // another founder may write one just after this has looked
		charter.Time = time.Now().Truncate(time.Second)
		if file, err := read(filepath.Join(dir, charterFile), maxCharter); err == nil {
			theirs, _ := parseCharter(file) // Convene refuses one that differs
			charter.Time = theirs.Time
		}
		if time.Until(charter.Time) > time.Minute {
			return nil, fmt.Errorf("the charter in %s is dated %s, which is yet to come", dir, charter.Time)
		}
		if folder, err = Convene(dir, charter); err == nil {
			break
		}
	}
	return folder, err
}

// Attend takes every step of a ceremony for the validator in dir. It waits for all
// the others, and for those who are away only if a round needs them. It tells waiting whom it
// lacks, and why, whenever that changes. It is safe to stop it and call it again.
//
// There is no clerk. Whoever sees that all have spoken closes the round, and all
// who do so at once write the same minutes.
func Attend(ctx context.Context, dir string, folder *Folder, away []string, waiting func(Round, map[string]string)) (Stepped, error) {
	self, err := attend(dir, folder)
	if err != nil {
		return Stepped{}, err
	}
	for _, name := range away {
		if !slices.ContainsFunc(folder.parties, func(p party) bool { return p.name == name }) {
			return Stepped{}, fmt.Errorf("the charter names no validator %q", name)
		}
	}
	var told string
	for {
		began := time.Now()
		if err := cmp.Or(ctx.Err(), folder.catchUp()); err != nil {
			return Stepped{}, err
		} else if folder.Round() == Done {
			return Step(dir, folder)
		}
		minutes, missing := folder.Gather()
		_, silent := missing[self.name]
		folder.excuse(missing, away)
		switch {
		case silent:
			_, err = Step(dir, folder)
		case len(missing) == 0:
			err = folder.closeFirst(minutes)
		default:
			if state := fmt.Sprint(folder.Round(), missing); state != told {
				told = state
				waiting(folder.Round(), missing)
			}
			err = pause(ctx, max(leastPause, pauseRatio*time.Since(began)))
		}
		if err != nil {
			return Stepped{}, err
		}
	}
}

// excuse takes the replaced and those who are away off the list of the missing, if the round can do without them.
func (c *Ceremony) excuse(missing map[string]string, away []string) {
	excused := func(name, why string) bool {
		return why != "" && (slices.Contains(away, name) || strings.HasSuffix(name, replaced))
	}
	if c.enoughSpoke(func(s int) bool { return !excused(c.parties[s].name, missing[c.parties[s].name]) }) == nil {
		maps.DeleteFunc(missing, excused)
	}
}

// closeFirst ends the open round, unless another has just done so. Then theirs count.
func (f *Folder) closeFirst(minutes []byte) error {
	path := f.minutesFile()
	if err := f.Admit(minutes); err != nil {
		return err
	}
	f.files[filepath.Base(path)] = minutes
	err := publishFirst(path, minutes)
	if !errors.Is(err, os.ErrExist) {
		return err
	}
	theirs, err := openOnly(f.Dir, f.ID)
	if err != nil {
		return err
	}
	*f = *theirs
	return nil
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
