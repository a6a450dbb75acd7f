package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxFruitlessReads is how often in a row a download may break off without a byte.
const maxFruitlessReads = 5

// A bucket is the objects under a prefix.
type bucket struct {
	client       minio.Core
	keys         *credentials.Credentials
	name, prefix string // the prefix is empty, or ends in a slash
}

// newBucket takes the endpoint, the region and the keys from where AWS's tools have them. It asks no metadata service.
func newBucket(path string, patience time.Duration) (Place, error) {
	name, prefix, _ := strings.Cut(strings.TrimRight(path, "/")+"/", "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://%s: %w", path, err)
	}
	profile, err := configuredProfile()
	if err != nil {
		return nil, fmt.Errorf("s3://%s: %w", path, err)
	}
	endpoint, region, err := configuredStore()
	if err != nil {
		return nil, fmt.Errorf("s3://%s: %w", path, err)
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), &credentials.FileAWSCredentials{Profile: profile}})
	if found, err := keys.GetWithContext(nil); err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, fmt.Errorf("there are no keys for s3://%s: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE", path)
	}
	transport, err := newImpatientTransport(endpoint.Scheme == "https", patience)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Transport: transport, MaxRetries: triesOfLibrary, Secure: endpoint.Scheme == "https", Region: region,
	})
	return &bucket{minio.Core{Client: client}, keys, name, prefix}, err
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

func (b *bucket) Path(name string) string { return strings.TrimSuffix(b.String()+"/"+name, "/") }

// Claim has no lock to take. Of two backups that begin at once, Create refuses one.
func (b *bucket) Claim() (release func(), err error) { return func() {}, nil }

func (b *bucket) List(ctx context.Context) (names []string, err error) {
	err = b.try(ctx, "list", "", func() error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
			if object.Err != nil {
				return object.Err
			}
			if name := strings.TrimPrefix(object.Key, b.prefix); name != "" { // a console makes a folder as an empty object
				names = append(names, name)
			}
		}
		return context.Cause(ctx)
	})
	return names, err
}

// put stores an object by one request, which does no harm if it is repeated.
func (b *bucket) put(ctx context.Context, name string, data []byte, onlyIfNew bool) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	if onlyIfNew {
		options.SetMatchETagExcept("*")
	}
	return b.try(ctx, "write", name, func() error {
		_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	err := b.put(ctx, name, data, true)
	status := refusalOf(err).StatusCode
	if status != http.StatusPreconditionFailed && status != http.StatusNotImplemented {
		return err
	}
	switch stored, err := Read(ctx, b, name); {
	case errors.Is(err, fs.ErrNotExist) && status == http.StatusNotImplemented:
		return b.put(ctx, name, data, false)
	case err != nil || bytes.Equal(stored, data): // by a try whose answer was lost
		return err
	}
	return &fs.PathError{Op: "create", Path: b.Path(name), Err: errors.New("another backup has written it meanwhile")}
}

// Overwrites reports whether nothing keeps two writers of a place from both creating a file. It takes one that exists, with its data.
func Overwrites(ctx context.Context, p Place, name string, data []byte) bool {
	switch p := p.(type) {
	case prefixed:
		return Overwrites(ctx, p.Place, p.prefix+name, data)
	case *bucket:
		err := p.put(ctx, name, data, true)
		return err == nil || refusalOf(err).StatusCode == http.StatusNotImplemented
	}
	return false
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.try(ctx, "remove", name, func() error { return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}) })
}

func (b *bucket) get(ctx context.Context, name string, options minio.GetObjectOptions) (body io.ReadCloser, object minio.ObjectInfo, err error) {
	err = b.try(ctx, "read", name, func() (err error) {
		body, object, _, err = b.client.GetObject(ctx, b.name, b.prefix+name, options)
		return err
	})
	return body, object, err
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, object, err := b.get(ctx, name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	return &download{ReadCloser: body, left: object.Size, rest: func(left int64) (io.ReadCloser, error) {
		var options minio.GetObjectOptions
		if err := errors.Join(options.SetRange(0, -left), options.SetMatchETag(object.ETag)); err != nil {
			return nil, err
		}
		body, _, err := b.get(ctx, name, options)
		return body, err
	}}, nil
}

// A download goes on where its connection broke. A restore reads at the cluster's pace, and a server may lose patience with that.
type download struct {
	io.ReadCloser
	left int64
	rest func(left int64) (io.ReadCloser, error)
}

func (d *download) Read(p []byte) (int, error) {
	for tries := 1; d.left > 0; tries++ {
		n, err := d.ReadCloser.Read(p)
		d.left -= int64(n)
		switch {
		case n > 0 || err == nil: // an error comes again
			return n, nil
		case tries == maxFruitlessReads:
			return 0, fmt.Errorf("the download keeps breaking off: %v", err)
		}
		body, err := d.rest(d.left)
		if err != nil {
			return 0, err
		}
		d.Close()
		d.ReadCloser = body
	}
	return 0, io.EOF
}
