package store

// recent holds the locations of the last few minutes' results at the peak. Late appeals and retried
// questions are about those, come in floods when the network is slow, and would each cost the hall a frame.
type recent [64]*[recentPage]Location

const recentPage = 8192

func (r *recent) page(seq uint64) **[recentPage]Location { return &r[seq/recentPage%uint64(len(r))] }

func (r *recent) add(l Location) {
	page := r.page(l.Seq)
	if *page == nil {
		*page = new([recentPage]Location)
	}
	(*page)[l.Seq%recentPage] = l
}

func (r *recent) get(seq uint64) (l Location, ok bool) {
	if page := *r.page(seq); page != nil {
		l = page[seq%recentPage]
	}
	return l, l.Seq == seq
}
