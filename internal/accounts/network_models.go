package accounts

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A validator names its model whenever it starts. No rule reads that. It is sealed with each result, so that an export can say what each seat asked.

// Models are a validator's latest declarations.
type Models struct {
	_         struct{}      `cbor:",toarray"`
	Validator int           `json:"validator"`
	Declared  []Declaration `json:"declared" doc:"Its last two changes of model, newest first."`
}

// A Declaration holds for the commitments that reach the log above its height.
type Declaration struct {
	_      struct{} `cbor:",toarray"`
	Height uint64   `json:"height"`
	Unix   int64    `json:"made_ms"`
	Model  string   `json:"model" doc:"Empty if it is not known."`
}

const (
	declarationsSealed = 2
	declarationGap     = 10 * time.Second // Each is kept for good.
)

// At returns the model behind a commitment, or "".
func (m Models) At(committed uint64) string {
	for _, d := range m.Declared {
		if d.Height < committed {
			return d.Model
		}
	}
	return ""
}

// DigestOfModels returns nil if there are none.
func DigestOfModels(all []Models) *record.Digest {
	if len(all) == 0 {
		return nil
	}
	return new(record.Hash("models", record.Encode(all)))
}

func modelKey(v int) []byte { return binary.BigEndian.AppendUint16(modelSection.key(), uint16(v)) }

// noteModel takes a greeting. One that may be a replay, or that comes too soon, makes the model unknown rather than wrong.
func (b *Books) noteModel(batch *record.Batch) {
	i, isKnown := slices.BinarySearchFunc(b.Models, int(batch.From), func(m Models, v int) int { return cmp.Compare(m.Validator, v) })
	var earlier []Declaration
	var last Declaration
	if isKnown {
		earlier, last = b.Models[i].Declared, b.Models[i].Declared[0]
	}
	model := batch.Model
	isDoubtful := isKnown && model != last.Model && (batch.Height < last.Height || b.Now.Unix < last.Unix+declarationGap.Milliseconds())
	if isDoubtful || len(model) > record.MaxModel || !utf8.ValidString(model) || strings.ContainsFunc(model, unicode.IsControl) {
		model = ""
	}
	if model == last.Model {
		return
	}
	now := Declaration{Height: b.Now.Height, Unix: b.Now.Unix, Model: model}
	b.put(binary.BigEndian.AppendUint64(modelKey(int(batch.From)), ^now.Height), now)
	if !isKnown {
		b.Models = slices.Insert(b.Models, i, Models{Validator: int(batch.From)})
	} else if last.Height == now.Height { // Its row has just been replaced.
		earlier = earlier[1:]
	}
	b.Models[i].Declared = append([]Declaration{now}, earlier[:min(len(earlier), declarationsSealed-1)]...)
	b.ModelsDigest = DigestOfModels(b.Models)
}

// ModelsAt returns the declarations as they stood at the end of a block.
func (b *Books) ModelsAt(height uint64) (all []Models) {
	for _, m := range b.Models {
		if m.Declared[0].Height > height {
			m.Declared = nil
			for _, row := range shelving.Under(b.host.Shelf, modelKey(m.Validator), binary.BigEndian.AppendUint64(nil, ^height)) {
				var d Declaration
				_ = record.Decode(row, &d) // The shelf checks its rows.
				if m.Declared = append(m.Declared, d); len(m.Declared) == declarationsSealed {
					break
				}
			}
		}
		if m.Declared != nil {
			all = append(all, m)
		}
	}
	return all
}
