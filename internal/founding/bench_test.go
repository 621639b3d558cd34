package founding

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// BenchmarkOneFounder times each step of one founder. Run it with -benchtime 1x.
func BenchmarkOneFounder(b *testing.B) {
	for _, n := range []int{100, 400} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			m := meet(b, n)
			m.time(b, m.founders[0].exchange())
		})
	}
}

// BenchmarkOneChanger does the same for a validator that stays, while one leaves and one joins.
func BenchmarkOneChanger(b *testing.B) {
	for _, n := range []int{100, 400} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			m := meet(b, n)
			old := m.founders[0].exchange() // is everyone's share, so that one deal can stand for all
			genesis, _, err := m.Charter.genesis(seal.Group{Key: old.Public(), Members: slices.Repeat([]seal.PublicKey{old.Public()}, n)}, "").Encode()
			m.check(err)
			history, err := newHistory(genesis, nil)
			m.check(err)
			newcomer, err := NewFounder("newcomer", hall.Member{Operator: "o", Family: "f"}, "newcomer:1")
			m.check(err)
			m.Folder, err = conveneChange(b.TempDir(), Change{Add: []Card{newcomer.Card}, Remove: []string{"v001"}}, history)
			m.check(err)
			m.founders = append(m.founders, newcomer)
			m.time(b, old)

			began := time.Now()
			_, err = history.Chain.Last().Next(m.Document())
			m.check(err)
			b.ReportMetric(time.Since(began).Seconds(), "verify-s")
			b.ReportMetric(float64(len(m.Document())), "document-B")
		})
	}
}

// time reports on the first founder's steps, each from opening the folder afresh as the command does.
func (m *meeting) time(b *testing.B, exchange seal.Secret) {
	for {
		began := time.Now()
		folder, err := Open(m.Dir)
		m.check(err)
		first, _ := folder.speaker(m.founders[0].signing(), exchange)
		if folder.Round() >= Signing {
			_, err := first.share()
			m.check(err)
		}
		if folder.Round() == Done {
			b.ReportMetric(time.Since(began).Seconds(), "join-s")
			return
		}
		signed, err := first.speak()
		m.check(err)
		b.ReportMetric(time.Since(began).Seconds(), m.Round().String()+"-s")
		b.ReportMetric(float64(len(signed)), m.Round().String()+"-B")

		// The others repeat its words under their own signatures, which costs it the same to hear.
		said, err := m.open(signed)
		m.check(err)
		for _, f := range m.founders {
			other, _ := m.speaker(f.signing(), exchange)
			if said.From = other.self; m.Round() == Signing {
				m.check(other.endorse(said))
			}
			m.check(m.Post(other.name, said.sign(other.signing)))
		}
		round, path := m.Round(), m.minutesFile()
		m.check(m.close())
		minutes, err := os.Stat(path)
		m.check(err)
		b.ReportMetric(float64(minutes.Size()), round.String()+"-minutes-B")
	}
}
