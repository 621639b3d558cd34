package exam

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/tallyhall/tallyhall/internal/model"
)

// Replies is a model that looks its replies up in a folder. The reply to the prompt NAME.txt is the file NAME.json,
// where NAME is a digest of the prompt. So a reply is never used for a prompt that has changed.
type Replies struct {
	Folder fs.FS

	mu         sync.Mutex
	unanswered map[string]string // prompts, by name
	misses     int
}

const (
	promptExtension, replyExtension = ".txt", ".json"
	// fixedKey stands for the key of a prompt's tags, which is drawn anew for each call.
	fixedKey = "-K7QX2MA4ZP3B>"
)

var (
	keyOfTags  = regexp.MustCompile(`-\w+>`)
	promptFile = regexp.MustCompile(`^[0-9a-f]{12}\` + promptExtension + `$`)
)

// Complete counts four bytes as a token. For want of a reply it notes the prompt, and says what lets the question go on to its other pages.
func (r *Replies) Complete(_ context.Context, request model.Request) (model.Reply, error) {
	material := strings.ReplaceAll(request.Material, keyOfTags.FindString(request.Material), fixedKey)
	prompt := "[system]\n" + request.Instructions + "\n\n[user]\n" + material
	name := fmt.Sprintf("%.6x", sha256.Sum256([]byte(prompt)))
	text, err := fs.ReadFile(r.Folder, name+replyExtension)
	if errors.Is(err, fs.ErrNotExist) {
		r.miss(name, prompt)
		text, err = []byte(`{"answer": true}`), nil
		if strings.Contains(material, "<page"+fixedKey) {
			text = []byte(`{"answer": "not_reported", "quote": ""}`)
		}
	}
	return model.Reply{Text: string(text), Tokens: request.Estimate(string(text))}, err
}

func (r *Replies) miss(name, prompt string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unanswered == nil {
		r.unanswered = map[string]string{}
	}
	r.unanswered[name] = prompt
	r.misses++
}

// missed returns how many calls have found no reply. A nil Replies has missed none.
func (r *Replies) missed() int {
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.misses
}

// WriteUnanswered leaves in a folder the prompts that had no reply, in place of any that it had, and returns their number.
func (r *Replies) WriteUnanswered(folder string) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return 0, err
	}
	earlier, err := os.ReadDir(folder)
	for _, file := range earlier {
		if promptFile.MatchString(file.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(folder, file.Name())))
		}
	}
	for name, prompt := range r.unanswered {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, name+promptExtension), []byte(prompt), 0o644))
	}
	return len(r.unanswered), err
}
