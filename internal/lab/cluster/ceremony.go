package cluster

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// convene holds the ceremony that independent operators would, in dir/founding,
// and plays every founder.
func (p Plan) convene(dir string) (genesis []byte, keys []home.Keys, app Application, err error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, app, err
	}
	app = p.application(key)
	charter := founding.Charter{Name: "dev", Time: now(), Hall: p.hallWith(app), CheckpointEvery: p.checkpointEvery()}
	founders := make([]*founding.Founder, len(p.Places))
	for v, place := range p.Places {
		if founders[v], err = founding.NewFounder(fmt.Sprintf("node%04d", v), p.Hall.Members[v], place.Peer); err != nil {
			return nil, nil, app, err
		}
		charter.Cards = append(charter.Cards, founders[v].Card)
	}
	dir = filepath.Join(dir, "founding")
	if _, err := os.Stat(filepath.Join(dir, "charter.json")); err == nil {
		return nil, nil, app, fmt.Errorf("%s holds an earlier founding; remove it", dir)
	}
	folder, err := founding.Convene(dir, charter)
	if err != nil {
		return nil, nil, app, err
	}

	everyone := func(do func(v int, f *founding.Founder) error) error {
		var work errgroup.Group
		work.SetLimit(runtime.GOMAXPROCS(0))
		for v, f := range founders {
			work.Go(func() error { return do(v, f) })
		}
		return work.Wait()
	}
	for err == nil && folder.Round() < founding.Done {
		err = everyone(func(_ int, f *founding.Founder) error {
			message, err := f.Speak(folder.Ceremony)
			if err != nil {
				return err
			}
			return folder.Post(f.Card.Name, message)
		})
		if err == nil {
			minutes, _ := folder.Gather()
			err = folder.Close(minutes)
		}
	}
	if err != nil {
		return nil, nil, app, err
	}
	keys = make([]home.Keys, len(founders))
	err = everyone(func(v int, f *founding.Founder) (err error) {
		_, keys[v], err = f.Keys(folder.Ceremony)
		return err
	})
	return folder.Conclusion().Genesis, keys, app, err
}
