// Package founding lets operators who do not trust each other found a network,
// and change it.
//
// Each makes its own keys and publishes a [Card]. Anyone can put the cards into
// a [Charter]. The founders then generate the seal's key by Pedersen's protocol,
// in a [Ceremony] of four rounds, so that nobody ever holds the whole of it.
// Every message is signed and may be public, so a shared [Folder] can carry them.
//
// A [Change] is the charter of a later epoch. In the same four rounds, the old
// validators deal their shares to the new, so the key stays what it was. If
// the validators stay the same, they only sign it.
//
//	what is agreed to    card.go charter.go change.go settings.go history.go
//	the public record    ceremony.go party.go conclusion.go group.go
//	one party's secrets  founder.go speaker.go mend.go
//	the shared folder    folder.go files.go
//	an operator's step   operator.go clerk.go join.go
//	all of its steps     attend.go
package founding
