package backup

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

// A store is as much of S3 as a small backup needs.
type store struct {
	mu      sync.Mutex
	objects map[string][]byte
	stall   string        // the ending of the name of the next upload to hold
	reached chan struct{} // is closed when it has come
	landed  chan struct{} // and this when it may be stored
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		body = unchunked(body)
	}
	key := strings.TrimPrefix(r.URL.Path, "/bucket/")
	s.mu.Lock()
	defer s.mu.Unlock()
	if landed := s.landed; r.Method == http.MethodPut && s.stall != "" && strings.HasSuffix(key, s.stall) {
		s.stall = ""
		close(s.reached)
		s.mu.Unlock()
		<-landed
		s.mu.Lock()
	}
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}
	w.Header().Set("ETag", `"tag"`)
	switch object, exists := s.objects[key]; {
	case r.URL.Query().Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(s.objects)) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodPut && r.Header.Get("If-None-Match") != "" && exists:
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		s.objects[key] = body
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case !exists:
		refuse(http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(object))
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

// stallNext holds the next upload whose name has some ending, until land is called.
func (s *store) stallNext(ending string) (reached <-chan struct{}, land func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	landed := make(chan struct{})
	s.stall, s.reached, s.landed = ending, make(chan struct{}), landed
	return s.reached, sync.OnceFunc(func() { close(landed) })
}

// One run is held at each of its uploads in turn, while another runs from its start to its end.
func TestRunsThatOverlapLeaveAChainInABucketWhole(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	conn, bucket := node.Connect(), &store{objects: map[string][]byte{}}
	server := httptest.NewServer(bucket)
	defer server.Close()
	command := func(args ...string) *exec.Cmd {
		c := exec.CommandContext(t.Context(), testcluster.Binary(t), args...)
		c.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "AWS_") }),
			"AWS_ENDPOINT_URL="+server.URL, "AWS_ACCESS_KEY_ID=mock", "AWS_SECRET_ACCESS_KEY=mock", "AWS_REGION=us-east-1",
			"AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
		return c
	}
	run := func(args ...string) {
		t.Helper()
		if output, err := command(args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args, err, output)
		}
	}
	extend := []string{"backup", "--dsn", node.DSN, "--to", "s3://bucket", "--incremental"}
	conn.Do("CREATE TABLE t (id serial)")
	for _, held := range []string{"plan.json", "manifest.json", "changes.zst"} {
		conn.Do("INSERT INTO t DEFAULT VALUES")
		reached, land := bucket.stallNext(held)
		defer land()
		slow := command(extend...)
		must(0, slow.Start())
		<-reached
		conn.Do("INSERT INTO t DEFAULT VALUES")
		if held == "changes.zst" { // it still has the slot, so it is killed, and its upload lands by itself
			must(0, slow.Process.Kill())
		}
		run(extend...)
		land()
		if err := slow.Wait(); err == nil {
			t.Errorf("both runs have succeeded, with the first held at its %s", held)
		}
		run(extend...)
		run("backup", "verify", "--from", "s3://bucket")
	}
	conn.Do("DROP TABLE t")
	run("restore", "--dsn", node.DSN, "--from", "s3://bucket")
	expect(t, conn, "SELECT count(*) FROM t", "6")
}
