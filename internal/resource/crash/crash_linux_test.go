package crash

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// The test runs itself. The child crashes once, in a goroutine that cannot recover.
func TestOnlyACrashInEtcdStartsTheProcessAgain(t *testing.T) {
	const placeVariable, fileVariable = "CRASH_PLACE", "CRASH_FILE"
	if path := os.Getenv(fileVariable); path != "" {
		crashOnce(t, os.Getenv(placeVariable), path)
		return
	}
	for place, want := range map[string]int{"etcd": 0, "elsewhere": 2} {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "GOTRACEBACK=", placeVariable+"="+place, fileVariable+"="+filepath.Join(t.TempDir(), "db"))
		output, _ := child.CombinedOutput()
		if got := child.ProcessState.ExitCode(); got != want || !strings.Contains(string(output), "panic: planted") {
			t.Errorf("after a crash in %s, the status is %d and not %d:\n%s", place, got, want, output)
		}
	}
}

func crashOnce(t *testing.T, place, path string) {
	if _, err := os.Stat(path); err == nil {
		return // it has started again
	}
	db, err := bolt.Open(path, 0o600, nil)
	if err == nil {
		err = RestartAfterEtcd()
	}
	if err != nil {
		t.Fatal(err)
	}
	entered := make(chan struct{})
	go db.View(func(*bolt.Tx) error {
		if place == "etcd" {
			panic("planted")
		}
		close(entered)
		select {} // so that the report has etcd in a later stack
	})
	<-entered
	go panic("planted")
	select {}
}
