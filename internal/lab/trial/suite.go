package trial

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// A Case is a question to try a template on.
type Case struct {
	Name         string
	Params, Args json.RawMessage
	Asked        time.Time // zero for now
	Cover        Cover
	Expect       string // an award, a [client.Outcome], an inconclusive answer or [Split]; "" for any agreement
}

// A Cover is a policy's period of cover. Until is not included, and an end that is zero is open.
type Cover struct{ From, Until time.Time }

// Split is the outcome of a case on which the panel does not agree.
const Split = "split"

// ParseCases reads a file of cases. Each has the file's params and cover, but for those that it gives itself.
func ParseCases(source []byte) ([]Case, error) {
	type period struct{ From, Until moment }
	var file struct {
		Params fields
		Cover  period
		Cases  []struct {
			Name, Expect string
			Asked        moment
			Cover        *period
			Params, Args fields
		}
	}
	if err := decodeStrictly(source, &file); err != nil {
		return nil, err
	}
	if len(file.Cases) == 0 {
		return nil, errors.New("it lists no cases")
	}
	named := []string{
		"", string(client.OutcomeAwarded), string(client.OutcomeDenied), string(client.OutcomeUnresolved),
		Split, contract.TooEarly.Inconclusive(), contract.SourcesConflict.Inconclusive(),
	}
	var cases []Case
	for i, c := range file.Cases {
		if c.Name == "" {
			c.Name = fmt.Sprint("case ", i+1)
		}
		if award, err := strconv.ParseInt(c.Expect, 0, 64); err == nil {
			c.Expect = strconv.FormatInt(award, 10)
		} else if !slices.Contains(named, c.Expect) {
			return nil, fmt.Errorf("%s: expect must be an award, awarded, denied, unresolved, too_early, sources_conflict or split", c.Name)
		}
		params, badParams := merge(file.Params, c.Params)
		args, badArgs := merge(c.Args)
		if err := errors.Join(badParams, badArgs); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Name, err)
		}
		given := cmp.Or(c.Cover, &file.Cover)
		cover := Cover{time.Time(given.From), time.Time(given.Until)}
		if !cover.Until.IsZero() && !cover.Until.After(cover.From) {
			return nil, fmt.Errorf("%s: its cover must end after it begins", c.Name)
		}
		cases = append(cases, Case{Name: c.Name, Params: params, Args: args, Asked: time.Time(c.Asked), Cover: cover, Expect: c.Expect})
	}
	return cases, nil
}

// A moment is a time of YAML, in quotes or not.
type moment time.Time

func (m *moment) UnmarshalYAML(n *yaml.Node) error {
	n.Tag, n.Style = "!!timestamp", 0
	if n.Kind != yaml.ScalarNode || n.Decode((*time.Time)(m)) != nil {
		return fmt.Errorf("line %d: asked must be a day or a time, such as 2027-01-31 or 2027-01-31T18:00:00Z, and so must the ends of a cover", n.Line)
	}
	return nil
}

// fields are params or args. A date among them stays as it was written, where YAML would make it a time.
type fields map[string]any

func (f *fields) UnmarshalYAML(n *yaml.Node) error {
	keepDates(n)
	return n.Decode((*map[string]any)(f))
}

func keepDates(n *yaml.Node) {
	if n.ShortTag() == "!!timestamp" {
		n.Tag = "!!str"
	}
	for _, child := range n.Content {
		keepDates(child)
	}
}

func merge(objects ...fields) ([]byte, error) {
	all := map[string]any{}
	for _, object := range objects {
		maps.Copy(all, object)
	}
	return json.Marshal(all)
}

func decodeStrictly(source []byte, v any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(source))
	decoder.KnownFields(true)
	return decoder.Decode(v)
}

// ask puts the case to a template, as the hall would.
func (c Case) ask(t *contract.Template) (*contract.Case, []byte, error) {
	terms, err := t.Bind(c.Params)
	if err != nil {
		return nil, nil, err
	}
	state, err := terms.InitialState()
	if err != nil {
		return nil, nil, err
	}
	asked, err := contract.Cover{{From: c.Cover.From, Until: c.Cover.Until, Terms: terms}}.Ask(c.Args, c.Asked)
	return asked, state, err
}
