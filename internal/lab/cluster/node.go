package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

const (
	pollEvery = 50 * time.Millisecond
	stopGrace = 3 * time.Second // between SIGTERM and SIGKILL
	lastWords = 2000            // bytes of a node's log that explain its exit
)

// A Node is one validator and, at times, its process. Its methods are safe for
// concurrent use, and signalling a dead node does nothing.
type Node struct {
	Index   int
	Home    *home.Home
	URL     string
	Command []string // what Start runs; by default this program's own node command
	Env     []string // added to this process's environment

	mu      sync.Mutex
	process *os.Process
	exited  chan struct{}
	code    int
}

// LogFile is where the node's output goes.
func (n *Node) LogFile() string { return filepath.Join(n.Home.Dir, "node.log") }

// Start starts the node, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return nil
	}
	output, err := os.OpenFile(n.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), n.Env...), output, output, childAttributes()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start validator %d: %w", n.Index, err)
	}
	exited := make(chan struct{})
	n.process, n.exited = cmd.Process, exited
	go func() {
		cmd.Wait() // why it ended is in its log
		n.mu.Lock()
		defer n.mu.Unlock()
		n.process, n.code = nil, cmd.ProcessState.ExitCode()
		close(exited)
	}()
	return nil
}

// PID returns the id of the process that Start made, or 0 once it has ended.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// Exited is closed when the process that was last started has ended.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exited
}

// ExitCode returns the code of the process that was last started, or -1 if it
// is running or a signal ended it.
func (n *Node) ExitCode() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return -1
	}
	return n.code
}

// Pause freezes the node.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume wakes a paused node.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Kill crashes the node, and returns once it is gone.
func (n *Node) Kill() {
	for n.signal(syscall.SIGKILL) {
		time.Sleep(pollEvery / 10)
	}
}

// Stop asks the node to end, kills it if it will not, and returns once it is gone.
func (n *Node) Stop() {
	n.signal(syscall.SIGTERM)
	n.Resume()
	for deadline := time.Now().Add(stopGrace); n.signal(0) && time.Now().Before(deadline); {
		time.Sleep(pollEvery)
	}
	n.Kill()
}

// signal reports whether there was a process to signal: our own child, or one
// that somebody else restarted in the node's directory.
func (n *Node) signal(s syscall.Signal) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.Signal(s) // it may have just ended
		return true
	}
	pid := n.Home.Holder()
	return pid > 0 && syscall.Kill(pid, s) == nil
}

// Wipe kills the node and empties its disk. It keeps its keys and settings.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.Home.Data())
}

// Corrupt kills the node, and flips a bit in a random file of its data, or cuts off
// half of it. It says which.
func (n *Node) Corrupt(random *rand.Rand) (string, error) {
	n.Kill()
	var paths []string
	err := filepath.Walk(n.Home.Data(), func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return "nothing is damaged", err
	}
	path := paths[random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	if err != nil {
		return "nothing is damaged", err
	}
	if random.IntN(2) == 0 {
		return "half is cut from " + path, os.Truncate(path, int64(len(content)/2))
	}
	content[random.IntN(len(content))] ^= 1 << random.IntN(8)
	return "a bit is flipped in " + path, os.WriteFile(path, content, 0o600)
}

// Backup copies the node's disk for [Node.Rollback]. It must be dead or paused.
func (n *Node) Backup() error {
	if err := os.RemoveAll(n.backup()); err != nil {
		return err
	}
	return os.CopyFS(n.backup(), os.DirFS(n.Home.Data()))
}

// Rollback kills the node and puts back the disk of its last backup.
func (n *Node) Rollback() error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.CopyFS(n.Home.Data(), os.DirFS(n.backup()))
}

func (n *Node) backup() string { return n.Home.Data() + ".backup" }

// WaitReady waits until the node has caught up, and fails if it exits.
func (n *Node) WaitReady(ctx context.Context) error {
	for exited := n.Exited(); !n.CaughtUp(ctx); {
		select {
		case <-time.After(pollEvery):
		case <-exited:
			return fmt.Errorf("validator %d exited; %s ends:\n%s", n.Index, n.LogFile(), n.LastWords())
		case <-ctx.Done():
			return fmt.Errorf("validator %d is not ready (see %s): %w", n.Index, n.LogFile(), context.Cause(ctx))
		}
	}
	return nil
}

// LastWords returns the end of the node's output.
func (n *Node) LastWords() string {
	output, _ := os.ReadFile(n.LogFile())
	return string(output[max(0, len(output)-lastWords):])
}

var prober = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// CaughtUp reports whether the node says that it is level with the log.
func (n *Node) CaughtUp(ctx context.Context) bool { return n.Status(ctx).CaughtUp }

// Status returns what the node says of itself, or nothing if it does not answer.
func (n *Node) Status(ctx context.Context) (status client.NodeStatus) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/v1/status", nil)
	if err != nil {
		return status
	}
	reply, err := prober.Do(request)
	if err != nil {
		return status
	}
	defer reply.Body.Close()
	_ = json.NewDecoder(reply.Body).Decode(&status) // What is unreadable stays empty.
	return status
}
