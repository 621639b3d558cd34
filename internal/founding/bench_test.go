package founding

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// BenchmarkOneFounder times each step of one founder, from opening the folder
// afresh as the command does. Run it with -benchtime 1x.
func BenchmarkOneFounder(b *testing.B) {
	for _, n := range []int{100, 400} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			m := meet(b, n)
			for {
				began := time.Now()
				folder, err := Open(m.dir)
				m.check(err)
				if folder.Round() == Founded {
					_, _, err := m.founders[0].Keys(folder.Ceremony)
					m.check(err)
					b.ReportMetric(time.Since(began).Seconds(), "join-s")
					return
				}
				signed, err := m.founders[0].Speak(folder.Ceremony)
				m.check(err)
				b.ReportMetric(time.Since(began).Seconds(), m.Round().String()+"-s")
				b.ReportMetric(float64(len(signed)), m.Round().String()+"-B")

				// The others repeat its words under their own signatures, which costs it the same to hear.
				said, err := m.open(signed)
				m.check(err)
				for _, f := range m.founders {
					m.check(m.Post(f.Card.Name, said.sign(f.signing())))
					said.From++
				}
				round, path := m.Round(), m.minutesFile()
				m.check(m.close())
				minutes, err := os.Stat(path)
				m.check(err)
				b.ReportMetric(float64(minutes.Size()), round.String()+"-minutes-B")
			}
		})
	}
}
