package kernel

// forgetPolicy deletes the memory of a one-off question's contract, when that question ends. No other can be asked on it.
func (k *Kernel) forgetPolicy(q *Question) {
	for _, key := range [][]byte{q.keyIn(pagesTable), q.keyIn(recalledTable), q.keyIn(overturnedTable), verdictsKey(q, q.asked)} {
		if k.host.Shelf.Get(key) != nil {
			k.host.Shelf.Delete(key)
		}
	}
}
