package node_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// A faultyArchive can be taken away, and brought back.
type faultyArchive struct {
	archive.Config
	kill, start func() error
}

// newFaultyArchive starts a bucket if $TALLYHALL_SEAWEEDFS names that server's program, as it does in CI. Otherwise it makes a folder.
func newFaultyArchive(n *network) faultyArchive {
	dir := n.archiveFolder()
	if program := os.Getenv("TALLYHALL_SEAWEEDFS"); program != "" {
		return newBucket(n, program, dir)
	}
	return faultyArchive{archive.Config{Dir: dir}, func() error { return os.Rename(dir, dir+".away") }, func() error { return os.Rename(dir+".away", dir) }}
}

func newBucket(n *network, program, dir string) (a faultyArchive) {
	services := []string{"s3", "master", "volume", "filer"}
	port, err := ports.Reserve(2 * len(services))
	n.must(err)
	a.S3 = archive.S3{Endpoint: "http://" + ports.Addr(port), Bucket: "claims", AccessKey: "operator", SecretKey: "a secret for this test"}
	identities := fmt.Appendf(nil, `{"identities": [{"name": "operator", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, a.S3.AccessKey, a.S3.SecretKey)
	n.must(os.WriteFile(filepath.Join(dir, "s3.json"), identities, 0o600))
	args := strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=256
		-volume.max=32 -volume.minFreeSpace=0 -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock`)
	for i, service := range services {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
	}
	admin, err := minio.New(ports.Addr(port), &minio.Options{Creds: credentials.NewStaticV4(a.S3.AccessKey, a.S3.SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	n.must(err)

	var server *exec.Cmd
	a.kill = func() error {
		defer server.Wait()
		return server.Process.Kill()
	}
	a.start = func() error {
		server = exec.CommandContext(n.ctx, program, args...)
		server.Dir = dir
		if err := server.Start(); err != nil {
			return err
		}
		return awaitBucket(n.ctx, admin, a.S3.Bucket)
	}
	n.must(a.start())
	n.Cleanup(func() { _ = a.kill() })
	return a
}

// awaitBucket makes it if need be, and returns once it gives back what it takes.
func awaitBucket(ctx context.Context, admin *minio.Client, name string) (err error) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		_ = admin.MakeBucket(ctx, name, minio.MakeBucketOptions{}) // It may exist.
		if _, err = admin.PutObject(ctx, name, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err != nil {
			continue
		}
		object, _ := admin.GetObject(ctx, name, "ready", minio.GetObjectOptions{})
		if _, err = io.ReadAll(object); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the bucket did not come up: %w", err)
}
