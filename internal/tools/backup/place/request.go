package place

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"ledgerline/internal/base/async"
)

const (
	// maxOutage is how long a request is tried again.
	maxOutage  = 5 * time.Minute
	retryPause = 500 * time.Millisecond
	// triesOfLibrary lets it follow a bucket to its region. It would try an expired token as often as anything else.
	triesOfLibrary = 2
	// maxStall is how long a request or its answer may stand still.
	maxStall = time.Minute
)

func refusalOf(err error) minio.ErrorResponse {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal
}

// try repeats a request during an outage. Its error names the file, and says whether it is for good.
func (b *bucket) try(ctx context.Context, op, name string, request func() error) error {
	var failingSince time.Time
	for {
		used, _ := b.keys.GetWithContext(nil)
		err := request()
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		switch refusal := refusalOf(err); {
		case err == nil:
			return nil
		case refusal.Code == minio.NoSuchKey:
			err = fs.ErrNotExist
		case strings.HasPrefix(refusal.Code, "ExpiredToken"):
			b.keys.Expire() // a profile's file may have newer ones
			if fresh, _ := b.keys.GetWithContext(nil); fresh.SessionToken != used.SessionToken {
				continue
			}
			err = fmt.Errorf("the session token has expired; renew it and run the same command again: %w", err)
		case refusal.Code == minio.NoSuchUpload, ctx.Err() != nil, mayPass(err) && time.Since(failingSince) > maxOutage:
			return fmt.Errorf("%s %s: %w", op, b.Path(name), err)
		case mayPass(err):
			async.Sleep(ctx, retryPause)
			continue
		}
		return &fs.PathError{Op: op, Path: b.Path(name), Err: err}
	}
}

func mayPass(err error) bool {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, http.ErrSchemeMismatch) {
		return false
	}
	switch refusal := refusalOf(err); refusal.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default: // a completion may fail under the status 200
		kind := refusal.StatusCode / 100
		return kind != 3 && kind != 4 || refusal.Code == "RequestTimeout" || refusal.Code == "ConditionalRequestConflict" || strings.Contains(refusal.Code, "Throttl")
	}
}

// An impatientTransport breaks off a request whose bytes, or those of its answer, stand still.
// The time for which a caller does not read does not count.
type impatientTransport struct {
	*http.Transport
	patience time.Duration
}

func newImpatientTransport(secure bool, patience time.Duration) (http.RoundTripper, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.ResponseHeaderTimeout = patience
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn, patience}, nil
	}
	return impatientTransport{transport, patience}, nil
}

func (t impatientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := t.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(err)
		return nil, err
	}
	response.Body = impatientBody{response.Body, t.patience, cancel}
	return response, nil
}

type impatientConn struct {
	net.Conn
	patience time.Duration
}

func (c impatientConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.patience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

type impatientBody struct {
	io.ReadCloser
	patience time.Duration
	cancel   context.CancelCauseFunc
}

func (b impatientBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(b.patience, func() { b.cancel(fmt.Errorf("no byte has come for %v", b.patience)) }).Stop()
	return b.ReadCloser.Read(p)
}

func (b impatientBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
