package accounts_test

import (
	"crypto/ed25519"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// noShelf stands for a disk, so that only memory is measured. These policies never read it back.
type noShelf struct{}

func (noShelf) Get([]byte) []byte                     { return nil }
func (noShelf) Put(_, _ []byte)                       {}
func (noShelf) Delete([]byte)                         {}
func (noShelf) From([]byte) iter.Seq2[[]byte, []byte] { return func(func([]byte, []byte) bool) {} }

// BenchmarkAMillionPolicies reports their memory, how long a checkpoint holds up
// the hall, and how long it then takes to encode. Each run asks one question, and gives it a position.
func BenchmarkAMillionPolicies(b *testing.B) {
	const policies, atOnce = 1_000_000, 500
	const params = `{"sites":["https://harbour-times.example","https://coast-herald.example","https://daily-wire-service.example"],` +
		`"place":"port-%d","threshold_hours":48,"payout":%d,"cover":250000}`
	s := bareStage(b)
	s.host = accounts.Host{Shelf: noShelf{}, Signed: func(*record.Request, ed25519.PublicKey) bool { return true }}
	s.books = accounts.New(s.settings, s.host)
	s.want(taken, s.request("insurer", record.Publish, "", string(examples.Source("port_closure"))))
	heap := heapInUse()
	for first := 0; first < policies; first += atOnce {
		list := make([]string, atOnce)
		for i := range list {
			list[i] = fmt.Sprintf(`{"id":"policy-%07d","params":`+params+`}`, (first+i)*7919%policies, i, 1000+i)
		}
		s.pass(time.Second)
		if refusal := s.carry(0, s.request("insurer", record.Create, "port_closure", "["+strings.Join(list, ",")+"]"))[0].Refusal; refusal != nil {
			b.Fatal(refusal)
		}
	}
	heap = heapInUse() - heap

	began := time.Now()
	pieces := s.books.Freeze()
	frozen, size := time.Since(began), 0
	for piece := range pieces {
		size += len(piece)
	}
	encoded := time.Since(began)

	for i := 0; b.Loop(); i++ {
		s.pass(time.Millisecond)
		s.carry(0, asks("insurer", fmt.Sprintf("policy-%07d", i*7919%policies), "{}")(i))
		for _, ask := range s.drain() {
			s.books.Place(ask.Contract)
			s.books.Ended(ask)
			delete(s.asked, ask.ID)
		}
	}
	b.ReportMetric(float64(heap)/1e6, "MB-held")
	b.ReportMetric(float64(s.books.Accounts["insurer"].Kept)/1e6, "MB-charged")
	b.ReportMetric(float64(size)/1e6, "MB-snapshot")
	b.ReportMetric(float64(frozen.Microseconds()), "µs-frozen")
	b.ReportMetric(encoded.Seconds(), "s-encoding")
}

func BenchmarkAHoldersPoliciesAmongAMillion(b *testing.B) {
	s, _ := trusting(b)
	for batch := range 1000 {
		s.want(taken, s.request("insurer", record.Create, "closure", strings.ReplaceAll(book(1000, 10, ""), `"id":"`, fmt.Sprintf(`"id":"%d-`, batch))))
	}
	s.create("hers", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
	name := record.HolderName(publicOf("ada"))
	for way, ids := range map[string]iter.Seq[string]{"all": s.books.ContractIDs(""), "index": s.books.HeldBy(publicOf("ada"), "")} {
		b.Run(way, func(b *testing.B) {
			for b.Loop() {
				for id := range ids {
					s.books.Contract(id).HeldBy(name)
				}
			}
		})
	}
}
