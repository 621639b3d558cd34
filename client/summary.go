package client

import "encoding/json"

// A Summary puts a record into words. A node works it out, and no proof covers it.
type Summary struct {
	Question     string   `json:"question" doc:"What the validators were asked."`
	Why          string   `json:"why" doc:"One sentence: where it stands, a colon, and the reason. Its wording may change."`
	Factors      []Factor `json:"factors,omitempty" doc:"The fields of the answer that decide its award."`
	TakesLinks   bool     `json:"takes_links" doc:"The parties may add articles for validators to read."`
	IgnoredLinks []string `json:"ignored_links,omitempty" doc:"Those that were added, and that the template does not admit."`
}

// A Factor is a field that the award reads, with the values of it that would pay if the other fields stayed as they are.
type Factor struct {
	Field  string   `json:"field"`
	Unit   string   `json:"unit,omitempty"`
	Side   string   `json:"side,omitempty" enum:"over,from,under,up to" doc:"For a number that pays on one side of a line."`
	Line   float64  `json:"line,omitempty"`
	Paying []string `json:"paying,omitempty" doc:"For a choice."`
}

// An Arg is one of the arguments that a template's questions may bring.
type Arg struct {
	Name     string          `json:"name"`
	Type     string          `json:"type" doc:"As the template names it, such as slug or number."`
	About    string          `json:"about,omitempty"`
	Choices  []string        `json:"choices,omitempty"`
	Default  json.RawMessage `json:"default,omitempty"`
	Required bool            `json:"required"`
}
