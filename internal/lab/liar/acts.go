package liar

import (
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const (
	actsFile  = "acts"
	saveEvery = 250 * time.Millisecond
)

// KeepActs has a liar's process keep its count of acts in its directory, for as long as it
// runs. The count goes on from what an earlier process left, so a kill loses little of it.
func KeepActs(dir string, acts func() int64) {
	earlier := int64(ReadActs(dir))
	go func() {
		file := filepath.Join(dir, actsFile)
		for range time.Tick(saveEvery) {
			if os.WriteFile(file+".new", strconv.AppendInt(nil, earlier+acts(), 10), 0o600) == nil {
				os.Rename(file+".new", file) // If it fails, the next one may not.
			}
		}
	}()
}

// ReadActs returns the count that [KeepActs] last saved, or 0.
func ReadActs(dir string) int {
	text, _ := os.ReadFile(filepath.Join(dir, actsFile))
	acts, _ := strconv.Atoi(string(text))
	return acts
}
