package mesh

import (
	"crypto/ed25519"
	"testing"
	"time"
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

// The address that an honest member calls is a liar's, who leads it to a copy of member 2.
func TestALiarCannotPassItsCallersOnToAnotherMember(t *testing.T) {
	for name, test := range map[string]struct {
		owner   int // of that address, in the roster
		counted bool
	}{
		"the liar's own address":       {1, false},
		"an address among contacts":    {Stranger, false},
		"control, the member's itself": {2, true},
	} {
		var meshes []*Mesh
		var members []Member
		for number := range 3 {
			public, private, _ := ed25519.GenerateKey(nil)
			m, err := Listen("127.0.0.1:0", private)
			if err != nil {
				t.Fatal(err)
			}
			defer m.Close()
			meshes, members = append(meshes, m), append(members, Member{Number: number, Key: public})
		}
		honest, twin, served := meshes[0], meshes[2], make(chan struct{}, 1)
		addr := twin.listener.Addr().String()
		if test.owner != Stranger {
			members[test.owner].Addr = addr
		}
		for _, m := range meshes {
			m.SetMembers(members)
		}
		go twin.Serve(t.Context(), Service{Name: "any", Serve: func(*Link) { served <- struct{}{} }})
		// The call gets through in each case: a node with an old roster must hear a member that has moved.
		_, err := honest.DialAnyone(t.Context(), addr, "any")
		for deadline := time.Now().Add(time.Minute); err != nil; { // A busy machine can outlast a dial.
			if _, err = honest.DialAnyone(t.Context(), addr, "any"); err != nil && time.Now().After(deadline) {
				t.Fatalf("%s: %v", name, err)
			}
		}
		<-served
		if counted := len(twin.Callers()) > 0; counted != test.counted {
			t.Errorf("%s: the copy takes the call for one to itself: %v", name, counted)
		}
	}
}
