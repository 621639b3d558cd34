package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3 names a bucket, which must exist. No credentials are looked for anywhere else.
type S3 struct {
	Endpoint     string `json:"endpoint"`         // such as https://s3.eu-central-1.amazonaws.com
	Region       string `json:"region,omitempty"` // us-east-1 by default
	Bucket       string `json:"bucket"`
	AccessKey    string `json:"access_key"`
	SecretKey    string `json:"secret_key,omitempty"`
	SecretKeyEnv string `json:"secret_key_env,omitempty"` // the variable that holds it, if SecretKey is empty
}

const s3Tries = 2

type bucket struct {
	client *minio.Core
	name   string
}

func openBucket(cfg S3) (storage, error) {
	secret := cmp.Or(cfg.SecretKey, strings.TrimSpace(os.Getenv(cfg.SecretKeyEnv)))
	endpoint, err := url.Parse(strings.TrimSuffix(cfg.Endpoint, "/"))
	switch {
	case err != nil || endpoint.Path != "" || !slices.Contains([]string{"http", "https"}, endpoint.Scheme):
		return nil, fmt.Errorf(`the endpoint is %q; write it like "https://s3.example.com"`, cfg.Endpoint)
	case cfg.Bucket == "" || cfg.AccessKey == "":
		return nil, errors.New("s3 needs a bucket and an access_key")
	case secret == "":
		return nil, errors.New("s3 needs a secret_key, or a secret_key_env whose variable is set")
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(cfg.AccessKey, secret, ""), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(cfg.Region, "us-east-1"), MaxRetries: s3Tries,
	})
	return bucket{client, cfg.Bucket}, err
}

func (b bucket) put(ctx context.Context, name string, content *io.SectionReader) error {
	_, err := b.client.Client.PutObject(ctx, b.name, name, content, content.Size(), minio.PutObjectOptions{SendContentMd5: true}) // as Object Lock requires
	return err
}

func (b bucket) get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, name, options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case code == minio.InvalidRange:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	got := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err = got.ReadFrom(io.LimitReader(body, size))
	return got.Bytes(), err
}

func (b bucket) list(ctx context.Context, dir string) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: dir + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	return names, ctx.Err()
}
