package record

// Version is that of the batches that this program reads and writes. Every
// version begins alike, with the signature, this byte and the sender.
const Version = 5
