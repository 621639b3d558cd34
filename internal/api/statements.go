package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/statements"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// searchLimit is how long a reader waits for texts that their keepers do not have.
const searchLimit = 6 * time.Second

func statementsPath(id record.QuestionID) string {
	return "/v1/questions/" + id.String() + "/statements"
}

// keep begins to put a submission's text on its keepers' disks. The channel receives once it is there.
func (s *server) keep(ctx context.Context, l *submission) <-chan error {
	kept := make(chan error, 1)
	if l.Text == nil {
		kept <- nil
		return kept
	}
	go func() {
		// Its request may reach the log even if its sender hangs up.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), submitLimit)
		defer cancel()
		if roster, err := s.roster(l.contract, l.question); err != nil {
			kept <- err
		} else if err := s.cfg.Keeper.Keep(ctx, roster, l.Request, l.text); err != nil {
			kept <- unsure(err)
		} else {
			kept <- nil
		}
	}()
	return kept
}

// roster lists the keepers of a question's texts, and then the validators
// that follow the last of those by number, so that every node falls to the same ones.
func (s *server) roster(contract string, id record.QuestionID) (statements.Roster, error) {
	owner, err := s.Owner(contract)
	return statements.NewRoster(s.Keepers(owner).Of(id), s.backend.Epoch().Members()), err
}

// Owner implements [statements.Rules].
func (s *server) Owner(contract string) (owner string, _ error) {
	s.backend.Read(func(h *hall.Hall) {
		if c := h.Books().Contract(contract); c != nil {
			owner = c.Owner
		}
	})
	if owner == "" && record.IsOneOff(contract) {
		return s.oneOffOwner(contract)
	}
	return owner, nil
}

// Keepers implements [statements.Rules].
func (s *server) Keepers(owner string) (keepers record.Keepers) {
	s.backend.Read(func(h *hall.Hall) { keepers = h.Books().Keepers(owner) }) // The books replace a list, and never change one.
	return keepers
}

// contractOf returns the contract of a question, open or ended.
func (s *server) contractOf(ctx context.Context, id record.QuestionID) (string, error) {
	q, err := s.glance(ctx, id)
	return q.Contract, err
}

// glance returns a question, of which only what never changes is sure.
func (s *server) glance(ctx context.Context, id record.QuestionID) (client.Question, error) {
	seen, err := s.look(id, false)
	if err == nil && seen.question.ID == "" {
		seen, err = s.find(ctx, readOptions{id: id})
	}
	return seen.question, err
}

func (s *server) statements(ctx context.Context, in *QuestionPath) (*client.StatementList, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	} else if who.app == "" {
		return nil, anonymous()
	}
	id, err := questionID(in.ID)
	if err != nil {
		return nil, err
	}
	list, err := s.texts(ctx, who, id)
	return &client.StatementList{Statements: list}, err
}

func (s *server) texts(ctx context.Context, who *reader, id record.QuestionID) ([]client.Statement, error) {
	if err := s.sync(ctx); err != nil { // An erasure may be newer than a sealed result.
		return nil, err
	}
	seen, err := s.find(ctx, readOptions{id: id, record: true, fresh: true})
	if err != nil {
		return nil, err
	} else if err := s.requireParty(ctx, who.app, seen.question.Contract); err != nil {
		return nil, err
	}

	list := written(seen)
	var wanted [][]byte
	for i := range list {
		if at := s.erasedAt(seen.question.Contract, id, list[i].App); !at.Before(list[i].FiledAt) {
			list[i].Status, list[i].ErasedAt = "erased", at
		} else {
			hash, _ := hex.DecodeString(list[i].Hash)
			wanted = append(wanted, hash)
		}
	}
	if who.secret != nil { // The keepers take no node's word for who is reading. They share the log's date, whatever their clocks say.
		who.call = record.Call{App: who.app, Method: http.MethodGet, Target: statementsPath(id), Unix: uint64(time.UnixMilli(s.logDate()).Unix())}
		who.call.Sign(s.cfg.Network, who.secret)
	}
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	roster, err := s.roster(seen.question.Contract, id)
	if err != nil {
		return nil, err
	}
	found := s.cfg.Keeper.Find(ctx, roster, id, &who.call, wanted)
	for i := range list {
		hash, _ := hex.DecodeString(list[i].Hash)
		if text, ok := found[string(hash)]; ok && list[i].ErasedAt.IsZero() {
			list[i].Status, list[i].Text, list[i].Salt = "kept", text.Words, hex.EncodeToString(text.Salt)
		}
	}
	return list, nil
}

const otherWords = "it was used for this same request, with other words or with words that are no longer kept; that one stands, and a new key would send it twice"

// firstSalt returns the salt with which a submission is one that was taken before, or nil if more than its text
// differs. A salt follows from the signer's secret, and the application may have signed with another of its keys.
func (s *server) firstSalt(ctx context.Context, l *submission) ([]byte, error) {
	if l.Text == nil {
		return nil, nil
	}
	seen, err := s.find(ctx, readOptions{id: l.question, record: true, fresh: true})
	if err != nil {
		return nil, err
	}
	for _, text := range written(seen) {
		first := *l.Request
		first.Text, _ = hex.DecodeString(text.Hash)
		if first.Digest().String() != text.Request {
			continue
		}
		if !s.erasedAt(l.contract, l.question, text.App).Before(text.FiledAt) {
			return nil, refuse(http.StatusConflict, client.HeaderKey, otherWords).coded(client.CodeTextErased)
		}
		ctx, cancel := context.WithTimeout(ctx, searchLimit)
		defer cancel()
		roster, err := s.roster(l.contract, l.question)
		if err != nil {
			return nil, err
		}
		salt, err := s.cfg.Keeper.Recall(ctx, roster, l.Request, l.text, first.Text)
		if err != nil {
			return nil, unsure(err)
		} else if salt == nil {
			return nil, refuse(http.StatusConflict, client.HeaderKey, otherWords).coded(client.CodeKeyReused)
		}
		return salt, nil
	}
	return nil, nil
}

// resalt answers the refusal of a key that was used before. If only the salt differs, it signs
// again with the first one, or else tells that to the submission's signer.
func (s *server) resalt(ctx context.Context, l *submission, refusal *problem) error {
	salt, err := s.firstSalt(ctx, l)
	switch {
	case err != nil:
		return err
	case salt == nil:
		return refusal
	case l.from.secret == nil:
		refusal = refuse(http.StatusConflict, "salt", "these words were first sent with another; sign again with the one that is given here")
		refusal.Salt = hex.EncodeToString(salt)
		return refusal.coded(client.CodeKeyReused)
	}
	l.Request, l.text.Salt = new(*l.Request), salt
	l.Text = l.text.Hash()
	l.Sign(s.cfg.Network, l.from.secret)
	return nil
}

// written lists the texts that a question's log entries have hashes of.
func written(seen questionView) []client.Statement {
	list, q := []client.Statement{}, &seen.question
	if q.StatementHash != "" {
		list = append(list, client.Statement{Kind: "statement", App: q.App, FiledAt: q.AskedAt, Request: q.Request, Hash: q.StatementHash})
	}
	for _, a := range view.Appeals(cmp.Or(seen.record, new(certificate.Question))) {
		if a.ReasonHash != "" {
			list = append(list, client.Statement{Kind: "reason", App: a.App, FiledAt: a.Filed.Time, Request: a.Request, Hash: a.ReasonHash})
		}
	}
	for i := range list {
		list[i].Status = "unreachable"
	}
	return list
}

// erasedAt returns until when an author's texts on a question are erased, or 1970.
func (s *server) erasedAt(contract string, id record.QuestionID, author string) (at time.Time) {
	s.backend.Read(func(h *hall.Hall) { at = time.UnixMilli(h.Books().ErasedAt(contract, id, author)).UTC() })
	return at
}

type eraseInput struct {
	Keyed
	QuestionPath
	Contract string `query:"contract" maxLength:"128" doc:"The question's. A signed erasure sends it, so that its refusal can be final if there is no such question yet."`
}

func (s *server) erase(ctx context.Context, in *eraseInput) (*client.Acknowledgement, error) {
	id, err := questionID(in.ID)
	if err != nil {
		return nil, err
	}
	q, err := s.glance(ctx, id)
	switch reached := visitOf(ctx).reached; {
	case err != nil && asProblem(err).Status == http.StatusNotFound && in.Signature != "":
		q.Contract = in.Contract // The question may yet be asked, so the log must note the refusal.
	case err != nil:
		return nil, err
	case bearsToken(visitOf(ctx).request) && q.AskedAt.UnixMilli() > reached.Unix: // A bearer's 404 names no contract, and so leaves no note.
		return nil, unsure(errHeldUp)
	}
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.Erase, Subject: q.Contract, Body: []byte(id.String())})
}

// Rules returns what a node's keeper must learn from the log.
func Rules(network record.Network, backend Backend) statements.Rules {
	return rules{&server{cfg: Config{Network: network}, backend: backend}}
}

type rules struct{ *server }

func (r rules) Sync(ctx context.Context) error { return r.sync(ctx) }

func (r rules) MayKeep(ctx context.Context, request *record.Request) (id record.QuestionID, contract string, err error) {
	var signer record.Key
	var live bool
	err = r.readSurely(ctx, func(h *hall.Hall) (sure bool) {
		signer, live = h.Books().Key(request.App, request.Signer)
		return live
	})
	if err != nil || !live || !signer.Scopes.Has(request.Kind.Scope()) || !request.SignedBy(r.cfg.Network, signer.Public) {
		return id, "", errors.Join(err, errors.New("its author did not sign it"))
	}
	id, contract = record.QuestionFor(request.App, request.Key), request.Subject
	if request.Kind == record.Appeal {
		if id, err = questionID(request.Subject); err != nil {
			return id, "", err
		}
		if contract, err = r.contractOf(ctx, id); err != nil {
			return id, "", err
		}
	}
	return id, contract, r.requireParty(ctx, request.App, contract)
}

func (r rules) MayShow(ctx context.Context, id record.QuestionID, pass *record.Pass, keeper record.Validator) error {
	call := &pass.Call
	if call.Method != http.MethodGet || call.Target != statementsPath(id) || !pass.Genuine(r.cfg.Network, keeper) || !r.isRecent(ctx, call) {
		return errors.New("the pass is false, old, or for something else")
	}
	if _, err := r.identify(ctx, Credentials{App: call.App, Signer: hex.EncodeToString(call.Key)}, true, record.ScopeRead); err != nil {
		return err
	}
	contract, err := r.contractOf(ctx, id)
	if err != nil {
		return err
	}
	return r.requireParty(ctx, call.App, contract)
}

// isRecent goes by the log's date if not by this node's clock, which may be wrong.
func (r rules) isRecent(ctx context.Context, call *record.Call) bool {
	return timely(call, time.Now()) || r.sync(ctx) == nil && timely(call, time.UnixMilli(r.logDate()))
}

// Erased goes by when the text's request reached the log, and by no node's clock. So a copy which
// comes late is erased too, and a later appeal's reason is not. One whose request never comes is erased.
func (r rules) Erased(e *statements.Entry) (erased, sure bool) {
	at := r.erasedAt(e.Contract, e.Question, e.Author)
	if at.UnixMilli() == 0 {
		return false, true
	}
	f := r.fateOf(e)
	return !at.Before(f.filed), !f.mayCome
}

func (r rules) Orphaned(e *statements.Entry) bool {
	f := r.fateOf(e)
	return f.filed.IsZero() && !f.mayCome
}

func (r rules) Filed(e *statements.Entry) (bool, error) {
	seen, err := r.look(e.Question, e.IsUnnoted())
	hash, filed := r.filing(e, &seen)
	switch {
	case !filed.IsZero():
		return hash == hex.EncodeToString(e.Text.Hash()) && e.Text.Check() == nil, nil
	case seen.stage == unsealed:
		return false, errors.New("its question is being sealed")
	}
	return false, err
}

// filing returns the hash that the log has for an entry's request, and since when, or a zero time.
// It needs no vote record, which this node may lack while others still show the text, unless nothing else has the hash.
func (r rules) filing(e *statements.Entry, seen *questionView) (hash string, filed time.Time) {
	q := &seen.question
	if q.StatementHash != "" && q.Request == e.Request.String() && q.App == e.Author && q.Contract == e.Contract {
		return q.StatementHash, q.AskedAt
	}
	if e.IsUnnoted() && q.Contract == e.Contract {
		for _, text := range written(*seen) {
			if text.Request == e.Request.String() && text.App == e.Author {
				return text.Hash, text.FiledAt
			}
		}
	}
	r.backend.Read(func(h *hall.Hall) {
		if reason, unix := h.Books().Reason(e.Contract, e.Question, e.Author, e.Request); reason != nil {
			hash, filed = hex.EncodeToString(reason), time.UnixMilli(unix)
		}
	})
	return hash, filed
}

// A fate is what has become of a text's request.
type fate struct {
	filed   time.Time // zero if this node does not find it on the log
	mayCome bool      // it may yet find it
}

func (r rules) fateOf(e *statements.Entry) fate {
	var void bool // its signature. That is read first, so the request cannot have come since the look below.
	r.backend.Read(func(h *hall.Hall) {
		void = e.Until <= h.Now().Unix || h.Books().Spent(e.Author, e.Signer, e.Request, e.Until)
	})
	seen, err := r.look(e.Question, e.IsUnnoted())
	_, filed := r.filing(e, &seen)
	switch {
	case !filed.IsZero():
		return fate{filed: filed}
	case err != nil || seen.stage == unsealed:
		return fate{mayCome: true}
	case seen.stage == sealed && e.IsUnnoted() && seen.record == nil:
		return fate{filed: time.UnixMilli(e.Unix)}
	case seen.stage == sealed:
		return fate{}
	}
	keyTaken := seen.stage == open && e.Kind == record.Ask
	return fate{mayCome: !void && !keyTaken}
}
