package statements

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	maxMessage  = 32 << 10
	maxTexts    = 17 // about one question
	maxReply    = maxTexts * maxEntry
	maxAnswered = 256 // messages of one peer at a time
	idleLink    = time.Minute
	answerLimit = 10 * time.Second
)

// A Link carries frames to and from one validator.
type Link interface {
	Read(limit int, patience time.Duration) ([]byte, error)
	Write(frames ...[]byte) error
	Close()
}

// Dial opens a link to a validator, which lasts no longer than ctx.
type Dial func(ctx context.Context, to record.Validator) (Link, error)

// A message asks a keeper to keep the Text of a Request, or to recall its salt under one of Hashes, to show the texts on a
// Question to the bearer of a Pass, to say which of those Offered it lacks, or to
// keep Copies. An empty one asks only for its generation.
type message struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	Request  *record.Request
	Bundle   []byte // the request's, packed
	Text     record.Text
	Question record.QuestionID
	Pass     *record.Pass
	Hashes   [][]byte // of the texts to show
	Offered  []label
	Copies   []Entry

	call *record.Call // stays with the sender, who makes each keeper its own Pass
}

func (m message) encode() []byte {
	if m.Request != nil {
		m.Bundle = m.Request.PackBundle()
	}
	return record.Encode(m)
}

func (m *message) decode(frame []byte) error {
	err := record.Decode(frame, m)
	if m.Request != nil {
		m.Request.UnpackBundle(m.Bundle)
	}
	return err
}

type reply struct {
	_          struct{} `cbor:",toarray"`
	Number     uint64
	Done       bool
	Texts      []record.Text
	Lacking    []label
	Generation uint64 // of its safe
}

// Serve answers a validator that has dialled this keeper, until the link fails.
func (k *Keeper) Serve(ctx context.Context, link Link) {
	var answering sync.WaitGroup
	defer answering.Wait()
	var writing, repairing sync.Mutex
	turns := make(chan struct{}, maxAnswered)
	for {
		frame, err := link.Read(maxMessage, 2*idleLink)
		var m message
		if err != nil || m.decode(frame) != nil {
			return
		}
		turns <- struct{}{}
		answering.Go(func() {
			defer func() { <-turns }()
			if len(m.Offered)+len(m.Copies) > 0 { // These are costly, and an honest peer sends one at a time.
				repairing.Lock()
				defer repairing.Unlock()
			}
			ctx, cancel := context.WithTimeout(ctx, answerLimit)
			defer cancel()
			answer := k.answerPeer(ctx, &m)
			writing.Lock()
			defer writing.Unlock()
			if link.Write(record.Encode(answer)) != nil {
				link.Close()
			}
		})
	}
}

// answerPeer runs outside its link's own goroutine, and so needs a guard of its own. Or a bug that a message could reach would let a liar stop every node.
func (k *Keeper) answerPeer(ctx context.Context, m *message) (r reply) {
	defer func() {
		if cause := recover(); cause != nil {
			k.logger.Error("a message to the keeper caused a panic", "cause", cause, "stack", string(debug.Stack()))
			r = reply{Number: m.Number}
		}
	}()
	r, _ = k.answer(ctx, m) // It says whether it is done.
	return r
}

// links keeps one link to each keeper in use, which many requests share.
type links struct {
	dial  Dial
	life  context.Context
	close context.CancelFunc

	mu   sync.Mutex
	open map[record.Validator]*line
}

// A line is a link, from before it is dialled until it fails.
type line struct {
	out  chan []byte
	dead chan struct{}

	mu      sync.Mutex
	sent    uint64
	waiting map[uint64]chan reply
}

func newLinks(dial Dial) *links {
	l := &links{dial: dial, open: map[record.Validator]*line{}}
	l.life, l.close = context.WithCancel(context.Background())
	return l
}

var errUnanswered = errors.New("the keeper refused, or cannot be reached")

// ask sends one message, and waits for its reply.
func (l *links) ask(ctx context.Context, to record.Validator, m message) (reply, error) {
	line, answer := l.lineTo(to), make(chan reply, 1)
	line.mu.Lock()
	line.sent++
	m.Number, line.waiting[line.sent] = line.sent, answer
	line.mu.Unlock()
	defer line.take(m.Number)

	out, frame := line.out, m.encode()
	for {
		select {
		case out <- frame:
			out = nil
		case r := <-answer:
			if r.Done {
				return r, nil
			}
			return reply{}, errUnanswered
		case <-line.dead:
			return reply{}, errUnanswered
		case <-ctx.Done():
			return reply{}, ctx.Err()
		}
	}
}

func (l *line) take(number uint64) chan reply {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer := l.waiting[number]
	delete(l.waiting, number)
	return answer
}

func (l *links) lineTo(to record.Validator) *line {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open[to] == nil {
		l.open[to] = &line{out: make(chan []byte), dead: make(chan struct{}), waiting: map[uint64]chan reply{}}
		go l.run(to, l.open[to])
	}
	return l.open[to]
}

func (l *links) run(to record.Validator, line *line) {
	ctx, hangUp := context.WithCancel(l.life)
	defer func() {
		hangUp()
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.open, to)
		close(line.dead)
	}()
	link, err := l.dial(ctx, to)
	if err != nil {
		return
	}
	defer link.Close()
	go func() {
		defer hangUp()
		line.listen(link)
	}()
	for err == nil {
		select {
		case frame := <-line.out:
			err = link.Write(frame)
		case <-ctx.Done():
			return
		}
	}
}

func (l *line) listen(link Link) {
	for {
		frame, err := link.Read(maxReply, idleLink)
		var r reply
		if err != nil || record.Decode(frame, &r) != nil {
			return
		}
		if answer := l.take(r.Number); answer != nil {
			answer <- r
		}
	}
}
