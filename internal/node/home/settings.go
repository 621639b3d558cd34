package home

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/web"
)

// Settings are an operator's own. They may change between runs.
type Settings struct {
	Self record.Validator `json:"self"`

	API string `json:"api"` // host:port to serve HTTP at
	// TLS keeps private claims from eavesdroppers. It is off since it needs your certificate. Turn it on unless a proxy in
	// front does it. Not measured; the nearest entry is journal/bugs/D2-http2-memory.md.
	TLSCert string `json:"tls_cert,omitempty"` // PEM files; with them the API is HTTPS
	TLSKey  string `json:"tls_key,omitempty"`
	// BehindTLSProxy lets tokens in over plain HTTP at any address, and not only at loopback. It is off since a token is a private key.
	// Turn it on if clients reach the API only through a proxy that speaks HTTPS. It costs nothing; see journal/bugs/K36-tokens-in-the-clear.md.
	BehindTLSProxy bool `json:"behind_tls_proxy,omitempty"`
	// Metrics feeds the alerts, so turn it on in production. Pprof shows where time and memory go, so turn it on to trace a slow node.
	// Both are off since they ask for no key. Not measured; the nearest entry is journal/node-cpu.md.
	Metrics string `json:"metrics,omitempty"` // host:port for Prometheus; keep it private
	Pprof   string `json:"pprof,omitempty"`   // host:port for Go's profiler; keep it private

	Listen string                      `json:"listen,omitempty"` // for peers, if not the address in the genesis
	Routes map[record.Validator]string `json:"routes,omitempty"` // where to dial validators, if not there
	Peers  int                         `json:"peers,omitempty"`  // how many to keep; 0 leaves it to the log
	// Contacts are more peers' addresses, for a node whose known peers have all left.
	Contacts []string `json:"contacts,omitempty"`

	Web   web.Config   `json:"web"`
	Model model.Config `json:"model"`
	Slots int          `json:"slots"` // the most calls that the model may be sent at once

	Webhooks webhook.Config `json:"webhooks,omitzero"`

	// KeepLog is how much of the log is kept before the newest checkpoint. A peer
	// that is further behind needs a snapshot. The default is an hour.
	KeepLog config.Duration `json:"keep_log,omitempty"`
	// KeepRecords is how long the votes on an ended question are kept. Its result
	// is kept for good. The default is 30 days.
	KeepRecords config.Duration `json:"keep_records,omitempty"`
	// ColdRecords is a directory to which votes are then moved. Without one they are dropped.
	// Name one to serve old votes from a cheaper disk. It is off since it grows for good, and results need
	// no votes. The saving was not measured; see journal/shelf.md.
	ColdRecords string `json:"cold_records,omitempty"`
	// Archive is where results, votes and events all go, for good. KeepRecords then has no effect, and ColdRecords is only read.
	// An old question takes about 40 bytes of this disk with one, and 400 without. It is off since it needs your
	// storage. Turn it on in production; see journal/archive.md.
	Archive *archive.Config `json:"archive,omitempty"`

	// ExcuseForksThrough is the height up to which another history's seals raise no
	// alarm. Operators set it together, once they have chosen which history to keep.
	// Only then can a halted node go on. Until then it is 0, since it silences the proof of a fork.
	// There is no gain to measure; see journal/two-histories.md.
	ExcuseForksThrough uint64 `json:"excuse_forks_through,omitempty"`

	// Upgrade is written by tallyhall upgrade. Leave it: it keeps earlier releases from running here.
	Upgrade Upgrade `json:"upgrade,omitzero"`

	LogLevel  slog.Level `json:"log_level"`
	LogFormat LogFormat  `json:"log_format,omitempty"`
}

// An Upgrade is the one that a validator has consented to. It consents to no other until it has a checkpoint from that height on.
type Upgrade struct {
	Rules  int    `json:"rules"`
	Height uint64 `json:"height"` // of the last block under the earlier ones
	Root   string `json:"root"`   // that is sealed there
}

// DefaultKeepRecords is how long most validators keep votes.
const DefaultKeepRecords = 30 * 24 * time.Hour

// Retention returns KeepLog and KeepRecords, or their defaults.
func (s *Settings) Retention() (log, records time.Duration) {
	return s.KeepLog.Or(time.Hour), s.KeepRecords.Or(DefaultKeepRecords)
}

// OpenArchive returns nil if the settings name none. Each process that writes to it must give a role of its own.
func (h *Home) OpenArchive(role string) (*archive.Archive, error) {
	if h.Settings.Archive == nil {
		return nil, nil
	}
	a, err := archive.Open(h.Settings.Archive, h.Network, fmt.Sprint(role, "-", h.Settings.Self))
	if err != nil {
		return nil, fmt.Errorf("the archive's settings: %w", err)
	}
	return a, nil
}

// A LogFormat is "text", the default, or "json".
type LogFormat string

func (f *LogFormat) UnmarshalText(text []byte) error {
	if *f = LogFormat(text); *f != "text" && *f != "json" {
		return fmt.Errorf(`%q is not a log format; use "text" or "json"`, text)
	}
	return nil
}

// Logger writes one event to a line. Each names its validator, since the lines
// of many are often gathered in one place.
func (s *Settings) Logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: s.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(w, options)
	if s.LogFormat == "json" {
		handler = slog.NewJSONHandler(w, options)
	}
	return slog.New(handler).With("validator", s.Self)
}

// DefaultAPI is loopback, since the API has no TLS until it is given a certificate.
const DefaultAPI = "127.0.0.1:7400"

// readSettings fills in the defaults that a zero would not stand for. To [net.Listen], no address means every interface.
func (h *Home) readSettings() error {
	h.Settings = Settings{Slots: DefaultSlots}
	err := ReadPrivate(filepath.Join(h.Dir, SettingsFile), &h.Settings)
	h.Settings.API = cmp.Or(h.Settings.API, DefaultAPI)
	return err
}

// DefaultSlots is only a ceiling, since a validator learns how many calls its provider can take.
const DefaultSlots = 128
