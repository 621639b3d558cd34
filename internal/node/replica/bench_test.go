package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The hall of the peak scenario: 40,000 contracts, and 20,000 open questions,
// though here they have only seats and no votes.
func BenchmarkCheckpoint(b *testing.B) {
	s := begin(b)
	for batch := range 40 {
		var policies []string
		var asks []record.Request
		for i := range 1000 {
			id := fmt.Sprint("policy-", 1000*batch+i)
			policies = append(policies, policy(id))
			if i%2 == 0 {
				asks = append(asks, s.request(record.Ask, id, id, "{}"))
			}
		}
		s.log = append(s.log, s.next(s.carry(s.request(record.Create, "", "port_closure", "["+strings.Join(policies, ",")+"]")), s.carry(asks...)))
		block := s.Inspect(s.log[len(s.log)-1])
		block.Time = s.log[0].Time // so that no deadline passes
		_, err := s.Apply(block)
		s.must(err)
	}
	var d *draft
	var stall time.Duration
	for b.Loop() {
		began := time.Now()
		d = s.take()
		stall += time.Since(began)
		<-d.encoded
	}
	b.ReportMetric(stall.Seconds()*1000/float64(b.N), "stall-ms")
	b.ReportMetric(float64(d.Size)/1e6, "MB")
	b.ReportMetric(float64(s.hall.Open()), "open")
}
