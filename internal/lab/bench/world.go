package bench

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// readersPerWorld keeps a copy of the world well inside its limit of open
// files: a busy validator holds several hundred connections to it.
const readersPerWorld = 8

// worldThreads is ample for that many. More would spend their time waking each other.
const worldThreads = "GOMAXPROCS=2"

// A worldProcess is one copy of the world. It runs apart from the load, so
// that neither delays the other, and the CPU that each uses can be told.
type worldProcess struct {
	url  string
	cmd  *exec.Cmd
	life io.Closer // its standard input; it ends when this closes, or we die
}

// ServeWorld is the other side of a worldProcess. It prints its URL, and serves
// until its input or ctx ends.
func ServeWorld(ctx context.Context, s *scenario.Scenario, in io.Reader, out io.Writer) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // a port that no validator is about to take
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		io.Copy(io.Discard, in) // any end will do
		cancel()
	}()
	fmt.Fprintf(out, "http://%s\n", listener.Addr())
	served := server.New(world.New(s))
	served.SetStart(time.Now().AddDate(1, 0, 0)) // No news may break while the run is set up.
	return served.Serve(ctx, listener)
}

func (s *shard) startWorlds(readers int) error {
	copies := (readers + readersPerWorld - 1) / readersPerWorld
	for range copies {
		cmd := exec.Command(s.Program, "lab-world", "--scenario", s.scenarioFile())
		cmd.Env, cmd.Stderr = append(os.Environ(), worldThreads), os.Stderr
		life, err := cmd.StdinPipe()
		if err != nil {
			return err
		}
		out, err := cmd.StdoutPipe()
		if err != nil {
			return err
		}
		if err := cmd.Start(); err != nil {
			return fmt.Errorf("start the world: %w", err)
		}
		w := &worldProcess{cmd: cmd, life: life}
		s.worlds = append(s.worlds, w)
		if _, err := fmt.Fscanln(out, &w.url); err != nil {
			return fmt.Errorf("the world gave no address: %w", err)
		}
	}
	return nil
}

func (w *worldProcess) stop() {
	w.cmd.Process.Kill() // it keeps nothing, and may have ended already
	w.cmd.Wait()
}
