package order

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// provide gives CometBFT its databases, each as a section of the disk. One Pebble
// store thus holds them all, and can be checked, copied and replaced as a whole.
func (d *disk) provide(wanted *config.DBContext) (dbm.DB, error) {
	switch wanted.ID {
	case "blockstore":
		return d.section(blockPrefix), nil
	case "state":
		return d.section(statePrefix), nil
	}
	return dbm.NewMemDB(), nil // Its pool of evidence is not used.
}

// A section is the keys with one prefix. CometBFT's stores never iterate, so
// that is left to the nil interface.
type section struct {
	dbm.DB
	disk   *disk
	prefix byte
}

func (d *disk) section(prefix byte) section { return section{disk: d, prefix: prefix} }

func (s section) key(k []byte) []byte { return append([]byte{s.prefix}, k...) }

func (s section) Get(k []byte) ([]byte, error) {
	value, err := s.disk.find(s.key(k))
	if s.prefix == blockPrefix {
		// The block store would panic, on any goroutine. The log has failed or is
		// closed by now, so it does no harm to say that the block is not there.
		return value, nil
	}
	return value, err
}

func (s section) Has(k []byte) (bool, error) {
	value, err := s.Get(k)
	return value != nil, err
}

func (s section) Set(k, value []byte) error     { return s.batch(change{k, value}).Write() }
func (s section) SetSync(k, value []byte) error { return s.batch(change{k, value}).WriteSync() }
func (s section) Delete(k []byte) error         { return s.batch(change{key: k}).Write() }
func (s section) DeleteSync(k []byte) error     { return s.batch(change{key: k}).WriteSync() }
func (s section) NewBatch() dbm.Batch           { return s.batch() }
func (section) Close() error                    { return nil }

// A change sets a key, or deletes it if the value is nil.
type change struct{ key, value []byte }

type batch struct {
	section section
	changes []change
}

func (s section) batch(changes ...change) *batch { return &batch{s, changes} }

func (b *batch) Set(k, value []byte) error {
	b.changes = append(b.changes, change{k, value})
	return nil
}

func (b *batch) Delete(k []byte) error { return b.Set(k, nil) }
func (b *batch) Write() error          { return b.section.disk.timedWrite(pebble.NoSync, b.fill) }
func (b *batch) WriteSync() error      { return b.section.disk.timedWrite(pebble.Sync, b.fill) }
func (*batch) Close() error            { return nil }

func (b *batch) fill(into *pebble.Batch) (err error) {
	for _, c := range b.changes {
		if c.value == nil {
			err = errors.Join(err, into.Delete(b.section.key(c.key), nil))
		} else {
			err = errors.Join(err, into.Set(b.section.key(c.key), c.value, nil))
		}
	}
	return err
}

// replace adds to a batch what it takes for the section to hold just what a database does.
func (s section) replace(into *pebble.Batch, from dbm.DB) error {
	all, err := from.Iterator(nil, nil)
	if err != nil {
		return err
	}
	err = into.DeleteRange([]byte{s.prefix}, []byte{s.prefix + 1}, nil)
	for ; all.Valid(); all.Next() {
		err = errors.Join(err, into.Set(s.key(all.Key()), all.Value(), nil))
	}
	return errors.Join(err, all.Close())
}
