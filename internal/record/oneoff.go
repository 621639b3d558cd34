package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"unicode/utf8"
)

// A OneOff is a question that brings all of its own terms. It is the body of an [Ask] whose subject is [OneOffContract] of the question's own id.
type OneOff struct {
	Question string   `json:"question" minLength:"1" maxLength:"4000" doc:"In plain words. It goes on the log, and is never read as a template."`
	Sources  []string `json:"sources" nullable:"false" minItems:"1" maxItems:"16" doc:"The pages to read. End up to 7 addresses with #sha256=HEX to take only those very bytes."`

	Answer       string   `json:"answer" enum:"bool,choice,number" doc:"The kind of answer, which comes back as answer.value."`
	Choices      []string `json:"choices,omitempty" maxItems:"32" doc:"For a choice: two or more."`
	Unit         string   `json:"unit,omitempty" doc:"For a number, such as hours."`
	Within       string   `json:"within,omitempty" doc:"For a number: by how much readings may differ, such as 2 or 5%. By default they must be equal."`
	Quorum       int      `json:"quorum,omitempty" minimum:"0" maximum:"16" doc:"How many sites must report the answer. By default most of them."`
	Reads        string   `json:"reads,omitempty" enum:"reports,work" doc:"Say work if the page is itself the thing to be judged, and fails by what it leaves out."`
	Own          string   `json:"own,omitempty" doc:"A CSS selector for the publisher's own text. By default the article."`
	Ignore       string   `json:"ignore,omitempty" doc:"A CSS selector for comments and adverts, which then cannot object."`
	AppealWindow string   `json:"appeal_window,omitempty" doc:"How long its answer can be appealed, and so waits to be final, such as 30s or 24h. By default 1s, or with appellants the network's, which may be hours."`
	Patience     string   `json:"patience,omitempty" doc:"How long to wait for a source that cannot be read. By default 30s."`

	Appellants []string `json:"appellants,omitempty" maxItems:"16" doc:"Other applications that may read it and appeal."`
	Public     bool     `json:"public,omitempty" doc:"Anyone may read it."`
}

// A Quote is a passage that a validator gave for its answer.
type Quote struct {
	_       struct{} `cbor:",toarray"`
	URL     string   `json:"url"`
	Passage string   `json:"passage"`
}

// OneOffTemplate is what the result of a one-off question has for its template's name.
const OneOffTemplate = "@one_off"

// OneOffContract returns the id of the contract that a one-off question has to itself. No policy can have it.
func OneOffContract(id QuestionID) string { return "@" + id.String() }

// IsOneOff reports whether a contract's id, or a template's name, is that of a one-off question.
func IsOneOff(name string) bool { return name != "" && name[0] == '@' }

// Args returns the body of its request: the members in this order, without those that are empty.
func (o *OneOff) Args() ([]byte, error) {
	for _, text := range slices.Concat([]string{o.Question, o.Unit}, o.Sources, o.Choices) {
		if !utf8.ValidString(text) { // JSON would change it.
			return nil, errors.New("the question is not in UTF-8")
		}
	}
	return PlainJSON(o), nil
}

// PlainJSON encodes texts, numbers and lists of those, and leaves <, > and & as they are.
func PlainJSON(value any) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Such values always encode.
	return bytes.TrimSpace(encoded.Bytes())
}
