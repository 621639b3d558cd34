package dev

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// Only what is below a checkpoint can move, and the log holds the same questions. So both follow a short Keep, down to these.
const leastCheckpointEvery, leastKeepLog = 10 * time.Second, 30 * time.Second

// prepareArchive makes the folder, if the options name one.
func (o *Options) prepareArchive() (err error) {
	switch {
	case o.Keep < 0:
		return errors.New("--keep must be positive")
	case o.Archive == "" && o.Keep > 0:
		return errors.New("--keep needs --archive; without one, nodes keep everything")
	case o.Archive == "":
		return nil
	case o.Keep > 0:
		o.CheckpointEvery = cmp.Or(o.CheckpointEvery, min(max(o.Keep, leastCheckpointEvery), time.Minute))
	}
	o.Archive, err = filepath.Abs(o.Archive)
	if err := cmp.Or(err, os.MkdirAll(o.Archive, 0o700)); err != nil {
		return fmt.Errorf("the archive: %w", err)
	}
	return nil
}

// shareArchive names it in every validator's settings, where it stays for later runs.
func (o *Options) shareArchive(c *cluster.Cluster) (err error) {
	if o.Archive == "" {
		return nil
	}
	for _, n := range c.Nodes {
		s := &n.Home.Settings
		s.Archive = &archive.Config{Dir: o.Archive, Keep: config.Duration(o.Keep)}
		s.KeepLog = config.Duration(min(max(s.Archive.Kept(), leastKeepLog), time.Hour))
		err = cmp.Or(err, n.Home.SaveSettings())
	}
	return err
}
