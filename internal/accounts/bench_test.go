package accounts_test

import (
	"crypto/ed25519"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
)

// BenchmarkAMillionPolicies reports what it takes to make them on a real shelf, what the ration then asks, and their memory. Each run asks one question, and gives it a position.
func BenchmarkAMillionPolicies(b *testing.B) {
	const policies, atOnce, betweenSaves = 1_000_000, 500, 200_000
	const params = `{"sites":["https://harbour-times.example","https://coast-herald.example","https://daily-wire-service.example"],` +
		`"place":"port-%d","threshold_hours":48,"payout":%d,"cover":250000}`
	s := bareStage(b)
	disk := must(store.Open(vfs.Default, b.TempDir()))
	defer disk.Close()
	s.host = accounts.Host{Shelf: disk.Shelf, Signed: func(*record.Request, ed25519.PublicKey) bool { return true }}
	s.books = accounts.New(s.settings, s.host)
	s.want(taken, s.request("insurer", record.Publish, "", string(examples.Source("port_closure"))))
	heap := heapInUse()
	var making, saving, owed time.Duration
	for first := 0; first < policies; first += atOnce {
		list := make([]string, atOnce)
		for i := range list {
			list[i] = fmt.Sprintf(`{"id":"policy-%07d","params":`+params+`}`, (first+i)*7919%policies, i, 1000+i)
		}
		s.pass(time.Second)
		request := s.request("insurer", record.Create, "port_closure", "["+strings.Join(list, ",")+"]")
		began := time.Now()
		if refusal := s.carry(0, request)[0].Refusal; refusal != nil {
			b.Fatal(refusal)
		}
		making, owed = making+time.Since(began), owed+s.books.Accounts["insurer"].Building-s.now.Clock
		if (first+atOnce)%betweenSaves == 0 {
			began = time.Now()
			must(0, disk.Shelf.Save(disk.Shelf.Cut(s.now.Height)))
			saving += time.Since(began)
		}
	}
	heap = heapInUse() - heap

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
	b.ReportMetric(making.Seconds(), "s-making")
	b.ReportMetric(saving.Seconds(), "s-saving")
	b.ReportMetric(owed.Seconds(), "s-rationed")
}

func BenchmarkAHoldersPoliciesAmongAMillion(b *testing.B) {
	s, _ := trusting(b)
	for batch := range 1000 {
		s.want(taken, s.request("insurer", record.Create, "closure", strings.ReplaceAll(book(1000, 10, ""), `"id":"`, fmt.Sprintf(`"id":"%d-`, batch))))
	}
	s.create("hers", fmt.Sprintf(`"holder":"%x"`, publicOf("ada")))
	name := record.HolderName(publicOf("ada"))
	for way, ids := range map[string]iter.Seq2[string, func() *accounts.Contract]{"all": s.books.Contracts(""), "index": s.books.HeldBy(publicOf("ada"), "")} {
		b.Run(way, func(b *testing.B) {
			for b.Loop() {
				for _, read := range ids {
					read().HeldBy(name)
				}
			}
		})
	}
}

// BenchmarkAClaimThatAwardsNothing is on a policy that has been paid for one loss. "whole" also takes the request, with no signature to check.
func BenchmarkAClaimThatAwardsNothing(b *testing.B) {
	s := bareStage(b)
	s.host.Signed = func(*record.Request, ed25519.PublicKey) bool { return true }
	s.books = accounts.New(s.settings, s.host)
	s.want(taken, s.request("insurer", record.Publish, "", closure))
	s.create("p", "")
	s.pass(30 * day)
	s.pays(100, "p", day, 60)
	open := s.ask("p")
	found, request := ruled(open, closed(open, day, 10)), asks("insurer", "p", "{}")
	b.Run("settling", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			s.books.Rule(open, found)
			must(s.books.Settle(open, found))
		}
	})
	b.Run("whole", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			s.keys++
			s.pass(time.Millisecond)
			s.carry(0, request(s.keys))
			ask := s.drain()[0]
			s.books.Rule(ask, found)
			must(s.books.Settle(ask, found))
			s.books.Ended(ask)
			delete(s.asked, ask.ID)
		}
	})
}
