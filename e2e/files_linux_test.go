package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// While claims pour in, clients at many addresses open more connections to a node than it may have files, and keep them.
func TestClientsCannotUseUpANodesFiles(t *testing.T) {
	const files = 1024
	sideBySide(t)
	f := foundedAlready(t, dev.Options{Validators: 4, AppealWindow: time.Second, CheckpointEvery: time.Second})
	n := f.Cluster.Nodes[0]
	n.Kill()
	n.Command = slices.Concat([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, n.Command)
	f.check(n.Start())
	f.check(f.Cluster.WaitReady(f.ctx))
	load := f.startLoad()
	defer load.stop()

	for i := range 2 * files {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+i%8))}}
		conn, err := dialer.DialContext(f.ctx, "tcp", n.Home.Settings.API)
		f.check(err)
		defer conn.Close()
		if err := probeOver(conn); err != nil {
			t.Fatalf("beside %d idle connections, /healthz gets %v", i, err)
		}
	}
	load.awaitClaim(votedBy(n))
	load.audit()
	said, err := os.ReadFile(n.LogFile())
	f.check(err)
	if n.PID() == 0 || strings.Contains(string(said), "too many open files") {
		t.Errorf("the node ran out of files:\n%s", n.LastWords())
	}
}

func probeOver(conn net.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(20 * time.Second)); err != nil {
		return err
	}
	fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the status %s", reply.Status)
	}
	_, err = io.ReadAll(reply.Body)
	return err
}
