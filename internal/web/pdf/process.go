package pdf

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"
)

// childVariable makes this program a child. It names a folder for the compiled PDFium, or is empty.
const childVariable = "TALLYHALL_READ_PDF"

// A child writes one byte once it has started PDFium. It then takes one request, replies and exits.
func init() {
	cache, isChild := os.LookupEnv(childVariable)
	if !isChild {
		return
	}
	library, err := start(cache)
	os.Stdout.WriteString("\n")
	var r request
	if json.NewDecoder(os.Stdin).Decode(&r) != nil {
		os.Exit(1)
	}
	time.AfterFunc(Timeout, func() { os.Exit(1) }) // in case the parent has died
	var answer reply
	if err == nil {
		answer.Document, err = extractWith(library, r)
	}
	if err != nil {
		answer = reply{Error: err.Error()}
	}
	json.NewEncoder(os.Stdout).Encode(answer)
	os.Exit(0)
}

// A process is a child, as its parent sees it.
type process struct {
	command *exec.Cmd
	input   io.Writer
	output  io.Reader
	started chan struct{} // closed once it can take a file, or has died
}

// turn lets one child run at a time, since each may take half a gigabyte. It holds one that has had no file yet, or nil.
var turn = func() chan *process {
	turn := make(chan *process, 1)
	turn <- nil
	return turn
}()

// awaitChild takes the turn, which its caller must give back unless there is an error. A child
// that has not started in time goes on with that, for the next caller, so no try is wasted.
func awaitChild(ctx context.Context) (child *process, err error) {
	select {
	case child = <-turn:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if child == nil {
		child, err = spawn()
	}
	if err == nil {
		select {
		case <-child.started:
		case <-ctx.Done():
		}
		err = ctx.Err()
	}
	if err != nil {
		turn <- child
	}
	return child, err
}

func spawn() (*process, error) {
	self, err := os.Executable()
	if runtime.GOOS == "linux" {
		self, err = "/proc/self/exe", nil // still there when an upgrade has replaced the file
	}
	if err != nil {
		return nil, err
	}
	command := exec.Command(self)
	command.Env = []string{childVariable + "=" + cacheFolder()} // and none of the operator's keys
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	child := &process{command, input, output, make(chan struct{})}
	go func() {
		io.CopyN(io.Discard, output, 1)
		close(child.started)
	}()
	return child, nil
}

// ask returns the child's reply. The child has then ended, whatever came of it.
func (child *process) ask(ctx context.Context, r request) (answer reply, err error) {
	defer context.AfterFunc(ctx, func() { child.command.Process.Kill() })()
	err = cmp.Or(json.NewEncoder(child.input).Encode(r), json.NewDecoder(child.output).Decode(&answer))
	if err := cmp.Or(child.command.Wait(), err); err != nil {
		return reply{}, cmp.Or(ctx.Err(), err)
	}
	return answer, nil
}

func cacheFolder() string {
	folder, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(folder, "tallyhall", "pdfium")
}
