package webhook

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// copySuffix names a second file of the hooks. No peer could give them back if the first were damaged.
const copySuffix = ".copy"

// saved is the content of either file. Without its sum, a damaged cursor would skip events in silence.
type saved struct {
	Hooks json.RawMessage `json:"hooks"`
	Sum   string          `json:"sum"`
}

func sumOf(hooks []byte) string { return fmt.Sprintf("%x", sha256.Sum256(hooks)) }

// save replaces each file whole, or not at all. They hold secrets. The copy
// goes first, so that it lacks nothing that was acknowledged.
func save(file string, hooks []*hook) error {
	list, err := json.Marshal(hooks)
	if err != nil {
		return err
	}
	return SaveList(file, list)
}

// SaveList writes hooks that are in JSON already, as an upgrade has them.
func SaveList(file string, list []byte) error {
	list = bytes.TrimSpace(list)
	content := fmt.Appendf(nil, "{\"hooks\":%s,\"sum\":%q}\n", list, sumOf(list))
	if err := durable.Replace(file+copySuffix, content, 0o600); err != nil {
		return err
	}
	return durable.Replace(file, content, 0o600)
}

// load writes either file again from the other, if it is damaged or missing. With neither, there are no hooks.
func load(file string, logger *slog.Logger) ([]*hook, error) {
	hooks, first := read(file)
	copied, second := read(file + copySuffix)
	switch {
	case errors.Is(first, os.ErrNotExist) && errors.Is(second, os.ErrNotExist):
		return nil, nil
	case first == nil && second == nil:
		return hooks, nil
	case first != nil && second != nil:
		return nil, fmt.Errorf("%w, and %w; restore both, or remove both and have the applications set their webhooks again", first, second)
	case first != nil:
		hooks = copied
	}
	logger.Warn("a file of the webhooks is damaged or missing, and is written again from the other", "error", errors.Join(first, second))
	return hooks, save(file, hooks)
}

func read(file string) (hooks []*hook, _ error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var s saved
	if json.Unmarshal(content, &s) != nil || s.Sum != sumOf(s.Hooks) || json.Unmarshal(s.Hooks, &hooks) != nil {
		return nil, fmt.Errorf("%s is damaged", file)
	}
	return hooks, nil
}
