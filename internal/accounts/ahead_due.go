package accounts

// ReadContracts decodes contracts that the next block will settle claims on, and that have left memory during their windows.
// It may run beside the methods that only read, and beside [Books.ReadAhead]. Once that has returned, keep gives them to the books.
func (b *Books) ReadContracts(ids []string, workers func(jobs int, do func(job int))) (keep func()) {
	read := make([]*decoded, len(ids))
	workers(len(ids), func(i int) {
		if d := b.recent.byID[ids[i]]; d != nil && d.bytes > 0 {
			return
		}
		if encoded := b.stored(ids[i]); encoded != nil && len(encoded) <= maxRecentBytes {
			d := newDecoded(b.decodeContract(ids[i], encoded), len(encoded))
			_ = d.stand(b.Template(d.Template), len(d.History)) // If it fails, it has no cover.
			read[i] = d
		}
	})
	return func() {
		for _, d := range read {
			if d != nil && b.ahead.contracts != nil && b.ahead.contracts[d.ID] == nil {
				b.compact(d)
				b.ahead.contracts[d.ID] = d
			}
		}
	}
}
