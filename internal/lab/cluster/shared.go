package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
)

// maxSharedFile is far above a party's message, which is under 100 kB at 400 validators.
const maxSharedFile = 4 << 20

// A FolderHost is the shared folder of a change whose operators are on several machines.
// It keeps what is put there, and holds a request for a file until there is one.
type FolderHost struct{ files sync.Map }

type hostedFile struct {
	once    sync.Once
	written chan struct{}
	content []byte
}

func (h *FolderHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	entry, _ := h.files.LoadOrStore(r.URL.Path, &hostedFile{written: make(chan struct{})})
	file := entry.(*hostedFile)
	if r.Method == http.MethodGet {
		select {
		case <-file.written:
			w.Write(file.content) // the asker notices if this fails
		case <-r.Context().Done():
		}
		return
	}
	content, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxSharedFile))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	file.once.Do(func() {
		file.content = content
		close(file.written)
	})
}

// A SharedFolder is the URL of a [FolderHost]. The empty one is for operators who
// are all on this machine: it keeps nothing, and has nothing.
type SharedFolder string

// Put gives a file to the other machines.
func (f SharedFolder) Put(ctx context.Context, name string, content []byte) error {
	if f == "" {
		return nil
	}
	_, err := f.call(ctx, http.MethodPut, name, content)
	return err
}

// Await returns a file, once some machine has put it there.
func (f SharedFolder) Await(ctx context.Context, name string) ([]byte, error) {
	return f.call(ctx, http.MethodGet, name, nil)
}

func (f SharedFolder) call(ctx context.Context, method, name string, content []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, string(f)+"/"+name, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s in the shared folder: %s", name, reply.Status)
	}
	return io.ReadAll(reply.Body)
}
