package dice

// A Quota deals out a known total in given proportions. It is for where chance
// is too coarse: with twenty places, or a policy that draws a fifth of the
// traffic, independent draws would miss a share by far.
type Quota struct {
	room    []float64 // what each share is still owed
	weights []float64
}

// NewQuota divides a total by weights, of which some must be above 0.
func NewQuota(weights []float64, total float64) *Quota {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	q := &Quota{weights: weights}
	for _, weight := range weights {
		q.room = append(q.room, total*weight/sum)
	}
	return q
}

// Room returns what share i is still owed.
func (q *Quota) Room(i int) float64 { return q.room[i] }

// Give counts a thing of some size toward share i.
func (q *Quota) Give(i int, size float64) { q.room[i] -= size }

// Choose picks a share for a thing: at random among those that it fits, or else
// the one with the most room. It never picks the barred one, and falls back on share 0.
// Deal large things first, so that the small ones can even out what is left.
func (q *Quota) Choose(roll Roll, size float64, barred int) int {
	chosen, roomiest, sum := -1, -1, 0.0
	for i, room := range q.room {
		if i == barred || q.weights[i] == 0 {
			continue
		}
		if roomiest < 0 || room > q.room[roomiest] {
			roomiest = i
		}
		if room >= size && room > 0 {
			if sum += room; roll.Nth(i).Chance(room / sum) {
				chosen = i
			}
		}
	}
	if chosen < 0 {
		return max(0, roomiest)
	}
	return chosen
}

// Take chooses a share for a thing, and gives it the thing.
func (q *Quota) Take(roll Roll, size float64) int {
	i := q.Choose(roll, size, -1)
	q.Give(i, size)
	return i
}
