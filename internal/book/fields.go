package book

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A draft is a policy while its row is being read.
type draft struct {
	client.Policy
	params   []byte // JSON members, each after a comma
	metadata map[string]json.RawMessage
}

func (d *draft) note(name string, value json.RawMessage) error {
	if d.metadata == nil {
		d.metadata = map[string]json.RawMessage{}
	} else if d.metadata[name] != nil {
		return errors.New("is given in the column metadata too")
	}
	d.metadata[name] = value
	return nil
}

func (d *draft) finish() (client.Policy, error) {
	d.Params = slices.Concat([]byte("{"), d.params[min(1, len(d.params)):], []byte("}"))
	if len(d.metadata) > 0 {
		d.Metadata = encode(d.metadata)
	}
	if len(d.Metadata) > record.MaxMetadata {
		return d.Policy, fmt.Errorf("its metadata has %d bytes as JSON, and may have %d", len(d.Metadata), record.MaxMetadata)
	}
	return d.Policy, nil
}

// A field is a part of a policy that a column can give.
type field struct {
	name     string
	rank     int
	required bool
	set      func(d *draft, cell string) error
}

func (f field) shortName() string { return strings.TrimPrefix(f.name, "params.") }

const ignored = "ignore"

// fields are those of one template's policies.
type fields struct {
	all     []field
	byName  map[string]field
	renamed map[string]string
}

func newFields(template *contract.Template, format Format) (*fields, error) {
	n, err := newCellReader(template, format)
	if err != nil {
		return nil, err
	}
	fs := &fields{byName: map[string]field{rowHeading: {name: ignored}, causeHeading: {name: ignored}}, renamed: map[string]string{}}
	add := func(f field, otherNames ...string) {
		f.rank = len(fs.all) + 1
		fs.all = append(fs.all, f)
		for _, name := range append(otherNames, f.name) {
			if _, isTaken := fs.byName[plain(name)]; !isTaken {
				fs.byName[plain(name)] = f
			}
		}
	}
	// Of two fields with one name, the first has it. The other is then params.NAME or policy.NAME.
	add(field{name: "id", required: true, set: func(d *draft, cell string) error { d.ID = strings.Clone(cell); return nil }})
	add(field{name: "cover_from", set: into(n.start, func(d *draft, e edge) { d.Cover.From, d.Cover.Starts = e.moment, e.words })})
	add(field{name: "cover_until", set: into(n.end, func(d *draft, e edge) { d.Cover.Until, d.Cover.Ends = e.moment, e.words })})
	for _, p := range template.Params() {
		member := fmt.Appendf(nil, ",%s:", encode(p.Name))
		read := func(cell string) (json.RawMessage, error) { return n.param(p, cell) }
		keep := func(d *draft, value json.RawMessage) { d.params = append(append(d.params, member...), value...) }
		add(field{name: "params." + p.Name, required: p.Required && !format.Partial, set: into(read, keep)}, p.Name)
	}
	for _, f := range optionalFields() {
		add(f, "policy."+f.name)
	}
	for _, heading := range slices.Sorted(maps.Keys(format.Columns)) {
		name := format.Columns[heading]
		fs.renamed[plain(heading)] = name
		if _, isKnown := fs.find(heading); !isKnown {
			return nil, fmt.Errorf("the column %.64q cannot be read as %.64q, since a policy has no such part; name a param, or metadata or ignore", heading, name)
		}
	}
	return fs, nil
}

func optionalFields() []field {
	text := func(name string, keep func(*draft, string)) field {
		return field{name: name, set: into(func(cell string) (string, error) { return strings.Clone(cell), nil }, keep)}
	}
	return []field{
		text("currency", func(d *draft, cell string) { d.Currency = strings.ToUpper(cell) }),
		text("waiting", func(d *draft, cell string) { d.Cover.Waiting = cell }),
		text("watch", func(d *draft, cell string) { d.Watch = &client.Schedule{Every: cell} }),
		text("adjuster", func(d *draft, cell string) { d.Adjuster = cell }),
		text("holder", func(d *draft, cell string) { d.Holder = strings.ToLower(cell) }),
		text("askers", func(d *draft, cell string) { d.Askers = strings.Fields(cell) }),
		text("appellants", func(d *draft, cell string) { d.Appellants = strings.Fields(cell) }),
		{name: "public", set: into(truth, func(d *draft, isPublic bool) { d.Public = isPublic })},
		{name: "metadata", set: func(d *draft, cell string) error {
			if json.Unmarshal([]byte(cell), &d.metadata) != nil {
				return errors.New("is not a JSON object; to keep a column as text, head it metadata.NAME")
			}
			return nil
		}},
	}
}

// into makes a field's set. It remembers what cells came to, since most columns have few values.
func into[T any](read func(cell string) (T, error), keep func(*draft, T)) func(*draft, string) error {
	const remembered = 4096
	seen := map[string]T{}
	return func(d *draft, cell string) (err error) {
		value, isSeen := seen[cell]
		if !isSeen {
			value, err = read(cell)
		}
		if !isSeen && err == nil && len(seen) < remembered {
			seen[cell] = value
		}
		keep(d, value)
		return err
	}
}

// find returns the field that a heading names.
func (fs *fields) find(heading string) (_ field, isKnown bool) {
	switch name, isRenamed := fs.renamed[plain(heading)]; {
	case name == ignored:
		return field{name: ignored}, true
	case name == "metadata":
		heading = "metadata." + heading
	case isRenamed:
		heading = name
	}
	prefix, key, _ := strings.Cut(heading, ".")
	if plain(prefix) == "metadata" && plain(key) != "" {
		key = plain(key)
		return field{name: "metadata." + key, rank: len(fs.all) + 1, set: func(d *draft, cell string) error { return d.note(key, encode(cell)) }}, true
	}
	f, isKnown := fs.byName[plain(heading)]
	return f, isKnown
}

func (fs *fields) required() string {
	var names []string
	for _, f := range fs.all {
		if f.required {
			names = append(names, f.shortName())
		}
	}
	return strings.Join(names, ", ")
}

// plain makes cover_from of "Cover from" and of "COVER-FROM".
func plain(heading string) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(heading), "-", " ")), "_")
}

func encode(value any) json.RawMessage {
	encoded, _ := json.Marshal(value) // It is a text, a finite number, or made of JSON.
	return encoded
}
