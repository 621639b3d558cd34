package contract

import _ "embed"

// Schema is the JSON Schema of a template, for editors. It knows the form of a
// template, but not what expressions mean: [Parse] has the last word.
//
//go:embed template.schema.json
var Schema string
