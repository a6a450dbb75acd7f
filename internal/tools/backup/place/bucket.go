package place

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// uploadPartBytes is what each upload holds in memory. An object can have 10,000 parts, and so 160 GB.
	uploadPartBytes = 16 << 20
	// maxRequestTries outlasts an outage of a few minutes: the pauses between them grow to a second at most.
	maxRequestTries = 300
	// maxFruitlessReads is how often in a row a download may break off without a byte.
	maxFruitlessReads = 5
)

// A bucket is the objects under a prefix.
type bucket struct {
	client       minio.Core
	name, prefix string // the prefix is empty, or ends in a slash
}

// newBucket takes the endpoint, the region and the keys from where AWS's tools have them. It asks no metadata service.
func newBucket(path string) (Place, error) {
	name, prefix, _ := strings.Cut(strings.TrimRight(path, "/")+"/", "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://%s: %w", path, err)
	}
	endpoint, region, err := configuredStore()
	if err != nil {
		return nil, fmt.Errorf("s3://%s: %w", path, err)
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)})
	if found, err := keys.GetWithContext(nil); err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, fmt.Errorf("there are no keys for s3://%s: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE", path)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, MaxRetries: maxRequestTries, Secure: endpoint.Scheme == "https", Region: region,
	})
	return &bucket{minio.Core{Client: client}, name, prefix}, err
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

func (b *bucket) Path(name string) string { return strings.TrimSuffix(b.String()+"/"+name, "/") }

// explain names the file in an error, and says whether the error is for good.
func (b *bucket) explain(op, name string, err error) error {
	path := b.Path(name)
	switch refusal := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case refusal.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case refusal.StatusCode == http.StatusPreconditionFailed:
		err = errors.New("another backup has written it meanwhile")
	case refusal.StatusCode/100 != 4, refusal.StatusCode == http.StatusTooManyRequests, refusal.Code == "RequestTimeout", refusal.Code == minio.NoSuchUpload:
		return fmt.Errorf("%s %s: %w", op, path, err)
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}

// Claim has no lock to take. Of two backups that begin at once, Create refuses one.
func (b *bucket) Claim() (release func(), err error) { return func() {}, nil }

func (b *bucket) List(ctx context.Context) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, b.explain("list", "", object.Err)
		}
		if name := strings.TrimPrefix(object.Key, b.prefix); name != "" { // a console makes a folder as an empty object
			names = append(names, name)
		}
	}
	return names, context.Cause(ctx)
}

func (b *bucket) Write(ctx context.Context, name string, write func(io.Writer) error) error {
	source, sink := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		options := minio.PutObjectOptions{PartSize: uploadPartBytes, SendContentMd5: true}
		_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, source, -1, options)
		uploaded <- b.explain("write", name, err)
		source.Close()
	}()
	err := write(sink)
	if err == nil {
		sink.Close()
		return <-uploaded
	}
	select {
	case cause := <-uploaded: // the upload has failed first
		return cmp.Or(cause, err)
	default:
	}
	sink.CloseWithError(errAbandoned)
	<-uploaded
	return err
}

// errAbandoned stands in for a writer's error. That may be an end of file, at which the upload would succeed.
var errAbandoned = errors.New("the upload is abandoned")

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		if stored, _ := Read(ctx, b, name); bytes.Equal(stored, data) { // by a try whose answer was lost
			return nil
		}
	}
	return b.explain("create", name, err)
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.explain("remove", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, object, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.explain("open", name, err)
	}
	return &download{ReadCloser: body, left: object.Size, rest: func(left int64) (io.ReadCloser, error) {
		var options minio.GetObjectOptions
		if err := errors.Join(options.SetRange(0, -left), options.SetMatchETag(object.ETag)); err != nil {
			return nil, err
		}
		body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
		return body, b.explain("read", name, err)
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
