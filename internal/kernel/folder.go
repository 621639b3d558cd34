package kernel

import "slices"

// A folder is all that is in memory of one contract. Its questions refer to it, so none needs to find its docket by name.
//
// Invariant: a contract has one for as long as its docket or any of its questions is in memory, and until the end of that block.
type folder struct {
	contract  string
	docket    *docket // or nil, if it has none or that is on the shelf
	questions int

	// These have positions. Most contracts have only one.
	first   *Question
	firstAt uint64
	others  map[uint64]*Question

	room docket

	onShelf    *docket // a copy of its docket there, or nil if it has none,
	knowsShelf bool    // if that was read ahead

	pages    []byte // its row in the [pagesTable],
	hasPages bool   // once that has been read
}

// peekFolder returns a contract's folder, or else an empty one that is good only for looking.
func (k *View) peekFolder(contract string) *folder {
	if f := k.folders[contract]; f != nil {
		return f
	}
	return &folder{contract: contract}
}

// folderOf is [View.peekFolder] for a question's contract.
func (k *View) folderOf(q *Question) *folder {
	if q.folder != nil {
		return q.folder
	}
	return k.peekFolder(q.state.Record.Contract)
}

// openFolder returns a contract's folder. If that is new, the caller must put something in it.
func (k *Kernel) openFolder(contract string) *folder {
	f := k.folders[contract]
	if f == nil {
		f = &folder{contract: contract}
		k.folders[contract] = f
	}
	return f
}

func (f *folder) setDocket(d docket) { f.room, f.docket = d, &f.room }

func (k *Kernel) dropDocket(f *folder) {
	f.docket, k.thinned = nil, append(k.thinned, f)
}

// closeFolders ends a block.
func (k *Kernel) closeFolders() {
	for _, f := range slices.Compact(k.thinned) {
		if f.docket == nil && f.questions == 0 {
			delete(k.folders, f.contract)
		}
	}
	k.thinned = emptied(k.thinned)
}

func emptied[T any](list []T) []T { return slices.Delete(list, 0, len(list)) }

// at returns the question that has a position, if that is in memory.
func (f *folder) at(position uint64) *Question {
	if f.firstAt == position {
		return f.first
	}
	return f.others[position]
}

// put notes the position of one of its questions.
func (f *folder) put(q *Question) {
	switch position := q.state.Record.Position; {
	case f.first == nil:
		f.first, f.firstAt = q, position
	case f.others == nil:
		f.others = map[uint64]*Question{position: q}
	default:
		f.others[position] = q
	}
}

// lodge puts a question in memory.
func (k *Kernel) lodge(q *Question) {
	r := &q.state.Record
	q.inMemory, q.payer, q.folder, k.questions[r.ID] = true, k.host.Books.Payer(r), k.openFolder(r.Contract), q
	q.folder.questions++
	if r.Position > 0 {
		q.folder.put(q)
	}
}

// forget takes a question out of memory. It can use its folder until the block ends.
func (k *Kernel) forget(q *Question) {
	f := q.folder
	if f.first == q {
		f.first, f.firstAt = nil, 0
	}
	delete(f.others, q.state.Record.Position)
	delete(k.questions, q.state.Record.ID)
	q.inMemory, f.questions, k.thinned = false, f.questions-1, append(k.thinned, f)
	k.host.Books.Unload(&q.state.Record, q.state.Size)
}
