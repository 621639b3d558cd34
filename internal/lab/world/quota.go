package world

import "time"

// A Quota is what a provider allows one validator: so many calls in any minute. It is not safe for concurrent use.
type Quota struct{ taken []time.Duration }

// Take reports whether a call at time t is allowed, and if so counts it. A limit of 0 allows all.
func (q *Quota) Take(t time.Duration, perMinute int) bool {
	if perMinute == 0 {
		return true
	}
	for len(q.taken) > 0 && t-q.taken[0] >= time.Minute {
		q.taken = q.taken[1:]
	}
	if len(q.taken) >= perMinute {
		return false
	}
	q.taken = append(q.taken, t)
	return true
}
