package api

import (
	_ "embed"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// operations has the document's prose: a "# Tag" for each group, and under it a
// "## operation-id" for each route.
//
//go:embed operations.md
var operations string

func document() huma.Config {
	config := huma.DefaultConfig("Tallyhall", "1")
	config.Info.License = &huma.License{Name: "Apache-2.0", Identifier: "Apache-2.0"}
	config.Info.Contact = &huma.Contact{Name: "Tallyhall", URL: "https://github.com/tallyhall/tallyhall"}
	config.Servers = []*huma.Server{{URL: "/", Description: "Any validator."}}
	// No $schema links in replies, and no page that loads scripts from elsewhere.
	config.CreateHooks, config.SchemasPath, config.DocsPath = nil, "", ""
	config.RejectUnknownQueryParameters = true // A misspelt filter must not pass for no filter.
	config.OnAddOperation = append(config.OnAddOperation, func(_ *huma.OpenAPI, op *huma.Operation) { op.BodyReadTimeout = bodyLate })
	config.Formats = formats(unmarshalExactly)
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{
		"token": {Type: "http", Scheme: "bearer", Description: "From `tallyhall token create`. The node that you send it to can use it too, so the SDKs sign with it instead."},
		"app":   {Type: "apiKey", In: "header", Name: client.HeaderApp, Description: "The application that signed."},
		"signature": {Type: "apiKey", In: "header", Name: client.HeaderSignature, Description: "Its Ed25519 signature, in hexadecimal. " +
			"`Tallyhall-Key` gives the public key. A write also has `Tallyhall-Until`, and a read or a call about a webhook has `Tallyhall-Time`. docs/API.md says what to sign."},
	}
	return config
}

func formats(unmarshal func([]byte, any) error) map[string]huma.Format {
	format := huma.Format{
		Marshal: func(w io.Writer, v any) error {
			encoder := json.NewEncoder(w)
			encoder.SetEscapeHTML(false)
			return encoder.Encode(v)
		},
		Unmarshal: unmarshal,
	}
	return map[string]huma.Format{"application/json": format, "json": format}
}

// unmarshalExactly keeps a node from choosing between two meanings of a body, and then signing one for its sender.
// What goes on the log as it was written is left to the books, so one bad row of a batch fails alone.
func unmarshalExactly(data []byte, v any) error {
	if err := json.Unmarshal(data, v); err != nil {
		return err
	}
	return strictjson.CheckNames(data, v)
}

// What each status means, with its codes.
var statuses = map[int]string{
	http.StatusBadRequest:            "`malformed`: the body is not JSON.",
	http.StatusUnauthorized:          "`unauthenticated`: there are no credentials. `bad_credentials`: they are false, unknown, expired or revoked.",
	http.StatusPaymentRequired:       "`cap_reached`: this application has spent what its own cap allows. Raise the cap, or wait for `Retry-After`.",
	http.StatusForbidden:             "`forbidden`: this application may not. `insufficient_scope`: it may, but not with this key or token.",
	http.StatusNotFound:              "`not_found`: it does not exist. A question was never acknowledged.",
	http.StatusConflict:              "`conflict`: the name is taken by something different, the claim cannot be retried or ruled on, or your webhooks have changed since that `serial`. `idempotency_key_reused`: the key was used with another body. `text_erased`: this request was taken under the key, but its words have been erased and cannot be compared. `not_appealable`: it is too early or too late, or this side has no appeal left. `answer_changed`: the answer that an appeal names has been overturned. `not_ended`: the question is still open.",
	http.StatusGone:                  "`record_expired`: this node no longer keeps the votes. The result and its proof are kept for good.",
	http.StatusRequestEntityTooLarge: "`too_large`: send less.",
	http.StatusUnprocessableEntity:   "`invalid`: a field is malformed, or does not suit the template. `unknown_parameter`: the query has one that this operation does not take.",
	http.StatusTooManyRequests:       "`overloaded`: the validators have too much work. `rate_limited`: this application has used its share. Both come with `Retry-After`.",
	http.StatusServiceUnavailable:    "`unavailable`: this node cannot be sure. A write may still be taken, so send the same request to another node. `unverified`: the node cannot verify what was signed, for the reason that it gives. That may still be taken, so mend the write and keep its key.",
}

// Anyone may read these, and credentials change nothing. Other reads show more with them.
var openToAll = []string{"/v1/status", "/v1/validators", "/v1/peers", "/v1/epochs", "/v1/forks", "/v1/orders", "/v1/templates"}

// These reads have nothing to show a stranger.
var neverOpen = []string{"get-account", "get-spending", "list-keys", "list-applications", "list-statements", "list-watches", "get-sweep", "get-sites"}

// describe completes the document that the routes have begun.
func describe(doc *huma.OpenAPI) {
	byID := map[string]*huma.Operation{}
	for _, item := range doc.Paths {
		for _, op := range []*huma.Operation{item.Get, item.Post, item.Put, item.Patch, item.Delete} {
			if op != nil {
				byID[op.OperationID] = op
				secure(op)
				listErrors(doc, op)
				describeInput(doc, op)
			}
		}
	}
	delivery := deliveryOperation(doc)
	byID[delivery.OperationID], doc.Webhooks = delivery, map[string]*huma.PathItem{"event": {Post: delivery}}

	groups := strings.Split(operations, "\n# ")
	doc.Info.Description = strings.TrimSpace(groups[0])
	for _, group := range groups[1:] {
		sections := strings.Split(group, "\n## ")
		tag, about, _ := strings.Cut(sections[0], "\n")
		doc.Tags = append(doc.Tags, &huma.Tag{Name: tag, Description: strings.TrimSpace(about)})
		for place, section := range sections[1:] {
			id, text, _ := strings.Cut(section, "\n")
			if op := byID[id]; op != nil {
				op.Tags, op.Description, op.Metadata = []string{tag}, strings.TrimSpace(text), map[string]any{"place": place}
			}
		}
	}
}

// describeInput admits that an empty parameter, or an optional field that is null, counts as absent.
func describeInput(doc *huma.OpenAPI, op *huma.Operation) {
	for _, param := range op.Parameters {
		param.Schema.PatternDescription = "" // It has served for the error's words, and is not OpenAPI.
		param.AllowEmptyValue = param.In == "query" && !param.Required
	}
	var admitNull func(*huma.Schema)
	admitNull = func(s *huma.Schema) {
		if s == nil {
			return
		}
		if s.Ref != "" {
			s = doc.Components.Schemas.SchemaFromRef(s.Ref)
		}
		admitNull(s.Items)
		for name, field := range s.Properties {
			field.Nullable = field.Nullable || field.Type != "" && !slices.Contains(s.Required, name)
			admitNull(field)
		}
	}
	if op.RequestBody != nil {
		admitNull(op.RequestBody.Content["application/json"].Schema)
	}
}

func secure(op *huma.Operation) {
	public := slices.ContainsFunc(openToAll, func(path string) bool { return strings.HasPrefix(op.Path, path) })
	switch {
	case op.Security != nil:
	case slices.Contains(neverOpen, op.OperationID):
		op.Security = writers
	case public:
		op.Security = []map[string][]string{{}}
	default:
		op.Security = append(slices.Clone(writers), map[string][]string{})
	}
}

// listErrors replaces an operation's one default error by each status that it can give.
func listErrors(doc *huma.OpenAPI, op *huma.Operation) {
	credentials, write := len(op.Security) > 1, op.Method != http.MethodGet
	votes := op.OperationID == "get-record" || op.OperationID == "export"
	gives := map[int]bool{
		http.StatusBadRequest: op.RequestBody != nil, http.StatusRequestEntityTooLarge: op.RequestBody != nil,
		http.StatusUnauthorized: credentials, http.StatusForbidden: credentials,
		http.StatusNotFound: write || strings.Contains(op.Path, "{"), http.StatusGone: votes,
		http.StatusConflict: write || op.OperationID == "export" || op.OperationID == "plan-retry", http.StatusTooManyRequests: write && credentials,
		http.StatusPaymentRequired:     op.OperationID == "ask" || op.OperationID == "start-sweep",
		http.StatusUnprocessableEntity: true, http.StatusServiceUnavailable: true,
	}
	maps.DeleteFunc(op.Responses, func(status string, _ *huma.Response) bool { return status[0] != '2' })
	if doc.Components.Responses == nil {
		doc.Components.Responses = map[string]*huma.Response{}
	}
	problem := doc.Components.Schemas.Schema(reflect.TypeFor[client.Problem](), true, "")
	for status, meaning := range statuses {
		if gives[status] {
			name := strings.ReplaceAll(http.StatusText(status), " ", "")
			doc.Components.Responses[name] = &huma.Response{Description: meaning, Content: map[string]*huma.MediaType{"application/problem+json": {Schema: problem}}}
			op.Responses[strconv.Itoa(status)] = &huma.Response{Ref: "#/components/responses/" + name}
		}
	}
}

func deliveryOperation(doc *huma.OpenAPI) *huma.Operation {
	header := func(name, about string) *huma.Param {
		return &huma.Param{Name: name, In: "header", Required: true, Description: about, Schema: &huma.Schema{Type: huma.TypeString}}
	}
	event := doc.Components.Schemas.Schema(reflect.TypeFor[client.WebhookEvent](), true, "")
	return &huma.Operation{
		OperationID: "deliver-event", Method: http.MethodPost, Summary: "What a webhook's receiver gets", Security: []map[string][]string{{}},
		Parameters: []*huma.Param{
			header("webhook-id", "The event's id, which is the same at every node."),
			header("webhook-timestamp", "When this delivery was signed, in Unix seconds."),
			header("webhook-signature", "As in Standard Webhooks, with the webhook's secret."),
		},
		RequestBody: &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{"application/json": {Schema: event}}},
		Responses: map[string]*huma.Response{
			"200": {Description: "Any 2xx within 15 s means that you have it. After anything else it is sent again."},
			"410": {Description: "This removes the webhook."},
		},
	}
}
