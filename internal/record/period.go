package record

// A Period is a span of one owner's results, as the network seals it for an audit.
//
// Each result names its owner's one before, so a reader can tell that none is missing between two that it has.
// No result can show that none followed it. That is what Last is for.
type Period struct {
	_     struct{} `cbor:",toarray"`
	Owner string
	From  int64  // in Unix milliseconds, by the log's time
	Until int64  // which is left out, and is no later than the block that seals it; in a request, 0 is that block's time
	Nonce string // of its reader, who can thus tell that this is no older seal
	Last  uint64 // the Seq of the owner's last result before that block, or 0
}
