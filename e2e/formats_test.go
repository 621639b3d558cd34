package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// -update rewrites what this test compares with, so give it after a change that you meant. It is off, or the
// test could never fail. Not measured, and in no journal entry.
var update = flag.Bool("update", false, "save this version's data, proofs and exports in testdata/formats")

// A specimen is what one version of the rules left behind: a validator's backup, whose
// keys serve nothing else, and the files that an application would keep.
type specimen struct {
	Network, PublicKey string
	Height, Ended      uint64 // that the backup had reached
}

var specimenFiles = []string{"receipt.json", "result.json", "export.json"}

// Every later release must read what this one wrote, and get the same seals from the
// same log. If this fails, mend the code, or add a version of the rules. Run it with
// -update only to add the specimen of a version that has not been released.
// Of rules that are no longer known, the proofs must still hold, and the data be left alone.
func TestFormatsAreStable(t *testing.T) {
	sideBySide(t)
	root, _ := filepath.Abs(filepath.Join("testdata", "formats"))
	if *update {
		saveSpecimen(t, filepath.Join(root, fmt.Sprint("rules-", epoch.Version)))
	}
	dirs, _ := filepath.Glob(filepath.Join(root, "rules-*"))
	for _, dir := range dirs {
		t.Run(filepath.Base(dir), func(t *testing.T) { checkSpecimen(t, dir) })
	}
}

func checkSpecimen(t *testing.T, dir string) {
	f := prepare(t, 1)
	f.check(os.CopyFS(f.root, os.DirFS(dir)))
	var saved specimen
	f.check(json.Unmarshal(f.read(f.path("specimen.json")), &saved))
	for _, file := range specimenFiles {
		f.run(fmt.Sprintf("verify %s --network %s --public-key %s", file, saved.Network, saved.PublicKey), "proved at height")
	}
	if version, _ := strconv.Atoi(strings.TrimPrefix(filepath.Base(dir), "rules-")); version < epoch.OldestVersion {
		f.refusesTheSpecimen()
		return
	}

	// The node is alone. Without its store it must replay the log, and the shares there make seals only of the same roots.
	for _, name := range []string{"with-its-store", "from-its-log"} {
		f.run("restore backup.tar.zst --dir "+name, "Restored")
		h, err := home.Load(f.path(name))
		f.check(err)
		h.Settings = home.Settings{
			API: f.places[0].API, Listen: f.places[0].Peer, Model: h.Settings.Model, Slots: 1,
			Routes: map[record.Validator]string{}, KeepRecords: config.Duration(100 * 365 * 24 * time.Hour),
		}
		for _, v := range h.First.Members() {
			h.Settings.Routes[v] = "127.0.0.1:1"
		}
		f.check(h.SaveSettings())
		if name == "from-its-log" {
			f.check(os.RemoveAll(h.StoreDir()))
		}
		n := f.adopt(name, 0)
		f.check(n.Start())
		t.Cleanup(n.Stop)
		for {
			status, said := n.Status(f.ctx), string(f.read(n.LogFile()))
			if status.Halted != "" || n.PID() == 0 || f.ctx.Err() != nil || strings.Contains(said, "damaged") || strings.Contains(said, "false seal share") {
				t.Fatalf("%s, the node says:\n%s", name, said)
			}
			if status.Height >= saved.Height && status.Ended == saved.Ended && strings.Contains(said, "found sound") {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
		n.Stop()
	}
}

// refusesTheSpecimen runs a node on the directory in the backup, which it must not change.
func (f founders) refusesTheSpecimen() {
	contents := func() map[string]string {
		files := map[string]string{}
		f.check(filepath.WalkDir(f.path("old"), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[path] = string(f.read(path))
			}
			return err
		}))
		return files
	}
	f.run("restore backup.tar.zst --dir old", "Restored")
	before := contents()
	f.run("node --dir old", "error: the oldest that it knows is")
	if !maps.Equal(contents(), before) {
		f.Error("the node changed a directory that it cannot read")
	}
}

// saveSpecimen runs a network through claims, an appeal, a change and a checkpoint.
func saveSpecimen(t *testing.T, dir string) {
	f := prepare(t, 4)
	names := []string{"ada", "ben", "cho", "dia"}
	f.foundTogether(names...)
	f.insurePort("port_closure", "kessa")
	f.run("change propose longer --dir ada --set appeal_window=4s", "")
	f.all("change join longer", "Epoch 1 has begun", names...)

	files := map[string]string{"receipt.json": f.run(f.as("admin", "ask kessa --key appealed --json"), "")}
	id := client.QuestionID("admin", "appealed")
	f.run(f.as("admin", "show "+id+" --wait accepted"), "")
	f.run(f.as("admin", "appeal "+id+" again"), "")
	files["result.json"] = f.run(f.as("admin", "show "+id+" --wait final --json"), "")
	files["export.json"] = f.run(f.as("admin", "export "+id), "")
	ada := f.Cluster.Node(0)
	for checkpoint := filepath.Join(ada.Home.StoreDir(), "checkpoint.zst"); ; time.Sleep(time.Second) {
		if _, err := os.Stat(checkpoint); err == nil {
			break
		}
		f.check(f.ctx.Err())
	}
	f.run(f.as("admin", "ask kessa --wait final"), "final") // which is above the checkpoint
	time.Sleep(2 * time.Second)                             // for its seal to reach every node

	status := ada.Status(f.ctx)
	described, _ := json.Marshal(specimen{status.Network, status.PublicKey, status.Height, status.Ended})
	files["specimen.json"] = string(described)
	f.run("backup backup.tar.zst --dir ada --unencrypted", "Saved")
	f.check(os.MkdirAll(dir, 0o755))
	f.check(os.WriteFile(filepath.Join(dir, "backup.tar.zst"), f.read(f.path("backup.tar.zst")), 0o644))
	for name, content := range files {
		f.check(os.WriteFile(filepath.Join(dir, name), []byte(content+"\n"), 0o644))
	}
	f.Cluster.Stop()
}
