package place

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// uploadPartBytes is what each upload holds in memory. An object can have 10,000 parts, and so 160 GB.
	uploadPartBytes = 16 << 20
	// uploadHeader tells the object of an upload from an older one of the same name.
	uploadHeader = "X-Amz-Meta-Upload"
	abortTimeout = 10 * time.Second
)

// An upload sends a small file by one request, and a large one in parts. Each request has a size and an MD5.
type upload struct {
	*bucket
	ctx      context.Context
	file     string
	pending  []byte
	id, mark string // from the first part on
	parts    []minio.CompletePart
	err      error
}

func (b *bucket) Write(ctx context.Context, name string, write func(io.Writer) error) error {
	u := &upload{bucket: b, ctx: ctx, file: name}
	err := write(u)
	if err = cmp.Or(u.err, err); err == nil {
		err = u.finish()
	}
	if err != nil && u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = b.client.AbortMultipartUpload(ctx, b.name, b.prefix+name, u.id) // or the bucket expires it
	}
	return err
}

func (u *upload) Write(data []byte) (written int, _ error) {
	for written < len(data) && u.err == nil {
		if len(u.pending) == uploadPartBytes {
			u.err = u.sendPart()
			continue
		}
		n := min(len(data)-written, uploadPartBytes-len(u.pending))
		u.pending = append(u.pending, data[written:written+n]...)
		written += n
	}
	return written, u.err
}

func (u *upload) sendPart() error {
	sum := md5.Sum(u.pending)
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
	return u.try(u.ctx, "write", u.file, func() (err error) {
		if u.id == "" {
			u.mark = rand.Text()
			marked := minio.PutObjectOptions{UserMetadata: map[string]string{uploadHeader: u.mark}}
			if u.id, err = u.client.NewMultipartUpload(u.ctx, u.name, u.prefix+u.file, marked); err != nil {
				return err
			}
		}
		number := len(u.parts) + 1
		part, err := u.client.PutObjectPart(u.ctx, u.name, u.prefix+u.file, u.id, number, bytes.NewReader(u.pending), int64(len(u.pending)), options)
		if err == nil {
			u.parts, u.pending = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag}), u.pending[:0]
		}
		return err
	})
}

func (u *upload) finish() error {
	if u.id == "" {
		return u.put(u.ctx, u.file, u.pending, false)
	}
	if err := u.sendPart(); err != nil {
		return err
	}
	return u.try(u.ctx, "write", u.file, func() error {
		_, err := u.client.CompleteMultipartUpload(u.ctx, u.name, u.prefix+u.file, u.id, u.parts, minio.PutObjectOptions{})
		if err == nil {
			return nil
		}
		// It may have been completed by a try whose answer was lost.
		object, unknown := u.client.StatObject(u.ctx, u.name, u.prefix+u.file, minio.StatObjectOptions{})
		switch {
		case unknown == nil && object.Metadata.Get(uploadHeader) == u.mark:
			return nil
		case unknown != nil && mayPass(unknown):
			return unknown
		}
		return err
	})
}
