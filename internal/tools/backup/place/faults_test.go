package place

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A store is as much of S3 as one object needs.
type store struct {
	mu             sync.Mutex
	object, parts  []byte
	mark, nextMark string
	exists, open   bool
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		body = unchunked(body)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.Header().Set("ETag", `"tag"`)
	switch query := r.URL.Query(); {
	case r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "":
		refuse(w, http.StatusBadRequest, "InvalidDigest")
	case query.Has("uploads"):
		s.open, s.parts, s.nextMark = true, nil, r.Header.Get(uploadHeader)
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("uploadId") && !s.open:
		refuse(w, http.StatusNotFound, "NoSuchUpload")
	case query.Has("partNumber"):
		s.parts = append(s.parts, body...)
	case query.Has("uploadId") && r.Method == http.MethodPost:
		s.object, s.mark, s.exists, s.open = s.parts, s.nextMark, true, false
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
	case r.Method == http.MethodPut && r.Header.Get("If-None-Match") != "" && s.exists:
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		s.object, s.mark, s.exists = body, "", true
	case !s.exists:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set(uploadHeader, s.mark)
		http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(s.object))
	}
}

// unchunked takes the data out of a body that is signed piece by piece.
func unchunked(body []byte) (data []byte) {
	for {
		head, rest, _ := bytes.Cut(body, []byte("\r\n"))
		var size int
		if _, err := fmt.Sscanf(string(head), "%x;", &size); err != nil || size == 0 {
			return data
		}
		data, body = append(data, rest[:size]...), rest[size+2:]
	}
}

// startStore returns a bucket whose requests pass through a fault, and the file with its keys.
func startStore(t *testing.T, patience time.Duration, fault func(w http.ResponseWriter, r *http.Request, s *store)) (Place, string) {
	s := new(store)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fault(w, r, s) }))
	t.Cleanup(server.Close)
	keys := filepath.Join(t.TempDir(), "credentials")
	writeKeys(t, keys, "first")
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", keys)
	t.Setenv("AWS_CONFIG_FILE", keys+".none")
	p, err := newBucket("backups/x", patience)
	if err != nil {
		t.Fatal(err)
	}
	return p, keys
}

func writeKeys(t *testing.T, path, token string) {
	if err := os.WriteFile(path, []byte("[default]\naws_access_key_id = k\naws_secret_access_key = s\naws_session_token = "+token+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestALostAnswerToACompletionIsToldFromALostUpload(t *testing.T) {
	var loseUpload atomic.Bool
	p, _ := startStore(t, maxStall, func(w http.ResponseWriter, r *http.Request, s *store) {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			s.mu.Lock()
			s.open = s.open && !loseUpload.Load()
			open := s.open
			s.mu.Unlock()
			if open {
				s.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
		}
		s.ServeHTTP(w, r)
	})
	data := make([]byte, uploadPartBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if err := p.Write(t.Context(), "f", Bytes(data)); err != nil {
		t.Fatal(err)
	}
	loseUpload.Store(true)
	err := p.Write(t.Context(), "f", Bytes(data[1:]))
	if _, forGood := errors.AsType[*fs.PathError](err); err == nil || forGood {
		t.Errorf("an upload that the store has lost gave %v", err)
	}
	if stored, err := Read(t.Context(), p, "f"); err != nil || !bytes.Equal(stored, data) {
		t.Errorf("the object has %d bytes, or other ones: %v", len(stored), err)
	}
}

func TestAStalledDownloadGoesOn(t *testing.T) {
	p, _ := startStore(t, time.Second, func(w http.ResponseWriter, r *http.Request, s *store) {
		if r.Method != http.MethodGet || r.Header.Get("Range") != "" {
			s.ServeHTTP(w, r)
			return
		}
		w.Header().Set("ETag", `"tag"`)
		w.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "10")
		fmt.Fprint(w, "012")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	err := p.Write(t.Context(), "f", Bytes([]byte("0123456789")))
	if got, readErr := Read(t.Context(), p, "f"); cmp.Or(err, readErr) != nil || string(got) != "0123456789" {
		t.Errorf("got %q, %v, %v", got, err, readErr)
	}
}

func TestAnExpiredTokenIsRenewedOrNamed(t *testing.T) {
	p, keys := startStore(t, maxStall, func(w http.ResponseWriter, r *http.Request, s *store) {
		if r.Header.Get("X-Amz-Security-Token") != "third" {
			refuse(w, http.StatusBadRequest, "ExpiredToken")
			return
		}
		s.ServeHTTP(w, r)
	})
	writeKeys(t, keys, "second")
	err := p.Write(t.Context(), "f", Bytes(nil))
	if _, forGood := errors.AsType[*fs.PathError](err); !forGood || !strings.Contains(err.Error(), "token has expired") {
		t.Errorf("got %v", err)
	}
	writeKeys(t, keys, "third")
	if err := p.Write(t.Context(), "f", Bytes(nil)); err != nil {
		t.Error(err)
	}
}

func TestAStoreWithoutConditionalWritesIsFoundOut(t *testing.T) {
	for _, kind := range []string{"honours", "ignores", "refuses"} {
		p, _ := startStore(t, maxStall, func(w http.ResponseWriter, r *http.Request, s *store) {
			if kind == "refuses" && r.Header.Get("If-None-Match") != "" {
				refuse(w, http.StatusNotImplemented, "NotImplemented")
				return
			} else if kind == "ignores" {
				r.Header.Del("If-None-Match")
			}
			s.ServeHTTP(w, r)
		})
		ctx, mine := t.Context(), []byte("mine")
		if err := cmp.Or(p.Create(ctx, "f", mine), p.Create(ctx, "f", mine)); err != nil {
			t.Errorf("a store that %s them: %v", kind, err)
		}
		if got := Overwrites(ctx, p, "f", mine); got != (kind != "honours") {
			t.Errorf("a store that %s them: Overwrites is %t", kind, got)
		}
		if err := p.Create(ctx, "f", []byte("another's")); (err == nil) != (kind == "ignores") {
			t.Errorf("a store that %s them: a second writer got %v", kind, err)
		}
	}
}

func TestTheKeysAreOfTheProfileWhoseStoreGetsThem(t *testing.T) {
	var signed atomic.Value
	_, keys := startStore(t, time.Minute, func(w http.ResponseWriter, r *http.Request, s *store) {
		signed.Store(r.Header.Get("Authorization") + " " + r.Header.Get("X-Amz-Security-Token"))
		s.ServeHTTP(w, r)
	})
	const profile = "[%s]\naws_access_key_id = %[1]s-key\naws_secret_access_key = s\naws_session_token = %[1]s-token\n"
	if err := os.WriteFile(keys, fmt.Appendf(fmt.Appendf(nil, profile, "default"), profile, "other"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_DEFAULT_PROFILE", "other")
	p, err := newBucket("backups/x", time.Minute)
	if err == nil {
		err = p.Create(t.Context(), "file", []byte("rows"))
	}
	if got := fmt.Sprint(signed.Load()); err != nil || !strings.Contains(got, "=other-key/") || !strings.HasSuffix(got, " other-token") {
		t.Errorf("the store has got %q: %v", got, err)
	}
}
