package mesh

import (
	"crypto/ed25519"
	"testing"
)

func TestShortCallsDoNotEndALongOne(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var meshes []*Mesh
	var members []Member
	for number := range 2 {
		public, private, _ := ed25519.GenerateKey(nil)
		m, err := Listen("127.0.0.1:0", private)
		must(err)
		defer m.Close()
		meshes, members = append(meshes, m), append(members, Member{Number: number, Key: public, Addr: m.listener.Addr().String()})
	}
	for _, m := range meshes {
		m.SetMembers(members)
	}
	over := make(chan struct{}, 1)
	go meshes[1].Serve(t.Context(), Service{Name: "echo", Serve: func(l *Link) {
		for {
			frame, err := l.Read(8, 0)
			if err != nil || l.Write(frame) != nil {
				l.Close()
				over <- struct{}{}
				return
			}
		}
	}})
	echo := func(l *Link) {
		t.Helper()
		must(l.Write([]byte("hello")))
		_, err := l.Read(8, 0)
		must(err)
	}

	long, err := meshes[0].Dial(t.Context(), 1, "echo")
	must(err)
	for range 2 * linksPerMember {
		echo(long)
		short, err := meshes[0].Dial(t.Context(), 1, "echo")
		must(err)
		echo(short)
		short.Close()
		<-over
	}
	echo(long)
}

// Member 1 lies: its address leads to a copy of member 2, which nobody calls at its own.
func TestALiarCannotPassItsCallersOnToAnotherMember(t *testing.T) {
	var meshes []*Mesh
	var members []Member
	for number := range 3 {
		public, private, _ := ed25519.GenerateKey(nil)
		m, err := Listen("127.0.0.1:0", private)
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		meshes, members = append(meshes, m), append(members, Member{Number: number, Key: public, Addr: m.listener.Addr().String()})
	}
	members[1].Addr, members[2].Addr = members[2].Addr, members[1].Addr
	for _, m := range meshes {
		m.SetMembers(members)
	}
	honest, twin, served := meshes[0], meshes[2], make(chan struct{})
	go twin.Serve(t.Context(), Service{Name: "any", Serve: func(*Link) { close(served) }})
	if _, err := honest.DialAnyone(t.Context(), members[1].Addr, "any"); err == nil {
		<-served
	}
	if len(twin.Callers()) > 0 {
		t.Error("the copy takes a call to the liar for a call to itself")
	}
}
