package outside

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/seal"
)

// An outcome is the part of a question that may never change once it has ended.
type outcome struct {
	ID       string  `json:"id"`
	Contract string  `json:"contract"`
	Request  string  `json:"request"`
	Status   string  `json:"status"`
	Rounds   int     `json:"rounds"`
	Position int     `json:"position"`
	Answer   rawText `json:"answer"`
	Award    int64   `json:"award"`
	Paid     int64   `json:"paid"`
	Reason   string  `json:"reason"`
	Record   string  `json:"record_digest"`
}

func (o outcome) ended() bool { return o.Status == "final" || o.Status == "undetermined" }

// rawText is JSON kept byte for byte, in a form that can be compared.
type rawText string

func (t *rawText) UnmarshalJSON(data []byte) error {
	*t = rawText(data)
	return nil
}

type question struct {
	outcome
	Proof   *seal.Proof `json:"proof"`
	Receipt *struct {
		Proof seal.Proof `json:"proof"`
	} `json:"receipt"`
}

type contractState struct {
	Positions int `json:"positions"`
	State     struct {
		CoverLeft  int64 `json:"cover_left"`
		ClaimsPaid int   `json:"claims_paid"`
	} `json:"state"`
}

type entry struct {
	Seq      int      `json:"seq"`
	Question question `json:"question"`
}

type historyPage struct {
	Ended []entry `json:"ended"`
	Next  int     `json:"next"`
}

// events returns the whole events in a stretch of the stream.
func events(stream string) (entries []entry) {
	for line := range strings.Lines(stream) {
		if data, ok := strings.CutPrefix(line, "data: "); ok && strings.HasSuffix(line, "\n") {
			entries = append(entries, parse[entry](data))
		}
	}
	return entries
}

type nodeStatus struct {
	Network    string  `json:"network"`
	PublicKey  string  `json:"public_key"`
	Epoch      int     `json:"epoch"`
	Validators int     `json:"validators"`
	WindowS    float64 `json:"appeal_window_s"`
}

type moment struct {
	Height int           `json:"height"`
	Clock  time.Duration `json:"clock_ns"`
}

type voteRecord struct {
	Asked, Accepted, Ended moment
	Status, Cause          string
	Standing               int
	Args                   struct{ Incident string }
	Limits                 struct {
		Appeals   int
		PatienceS float64 `json:"patience_s"`
	}
	Rounds []struct {
		hearing
		Appeal   int
		Upholds  bool
		Decided  moment
		Proposal struct{ Answer rawText }
	}
	Appeals []struct {
		Request, App, Side, Result string
		Filed, Decided             moment
	}
}

type hearing struct {
	Number  int `json:"hearing"`
	Called  moment
	Verdict string
	Rung    int
	Sure    bool
	Draw    struct {
		Height, Epoch int
		Last          []int
	}
	Seats []struct {
		Validator, Committed, Closed, Revealed int
		Vote                                   string
		Agrees                                 bool
	}
}

// rowsOf turns a batch into the asks that its rows would be alone.
func rowsOf(batch *Exchange) (asks []*Exchange) {
	results := parse[struct {
		Results []struct{ Question, Problem rawText }
	}](batch.Reply).Results
	for i, row := range parse[struct {
		Questions []struct {
			Contract, Key, Statement, Salt string
			Args                           rawText
		}
	}](batch.Body).Questions {
		ask := *batch
		ask.Kind, ask.Subject, ask.Key, ask.Body = Ask, row.Contract, row.Key, fmt.Sprintf(`{"args":%s,"statement":%q,"salt":%q}`, row.Args, row.Statement, row.Salt)
		if !strings.Contains(ask.Body, "incident") {
			ask.Kind = Misask
		}
		if i < len(results) && results[i].Question != "" {
			ask.Status, ask.Reply = http.StatusAccepted, string(results[i].Question)
		} else if i < len(results) {
			ask.Reply, ask.Type = string(results[i].Problem), problemType
			ask.Status = parse[struct{ Status int }](ask.Reply).Status
		}
		asks = append(asks, &ask)
	}
	return asks
}

// parse reads JSON as far as it can. What is missing fails a check later.
func parse[T any](text string) (value T) {
	json.Unmarshal([]byte(text), &value)
	return value
}

// hash is H of "Signing" in docs/API.md.
func hash(purpose string, parts ...string) string {
	h := sha256.New()
	for _, part := range append([]string{"tallyhall/" + purpose}, parts...) {
		h.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(part))), part...))
	}
	return hex.EncodeToString(h.Sum(nil))
}

func questionID(app, key string) string { return hash("question", app, key)[:32] }

// requestDigest is what the receipt of an ask or an appeal must prove.
func requestDigest(app string, e *Exchange) string {
	body := parse[struct {
		Args                    rawText
		Statement, Reason, Salt string
	}](e.Body)
	kind := map[bool]string{true: "\x01", false: "\x02"}[e.Kind == Ask]
	if body.Statement+body.Reason == "" {
		return hash("request", kind, app, e.Key, e.Subject, string(body.Args))
	}
	salt, _ := hex.DecodeString(body.Salt)
	text, _ := hex.DecodeString(hash("text", string(salt), body.Statement+body.Reason))
	return hash("request", kind, app, e.Key, e.Subject, string(body.Args), "", "", string(text))
}
