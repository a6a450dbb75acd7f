package crash

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// parentDeathSignal is that of the first thread. As in a node, no crash happens on that thread.
var parentDeathSignal int32

func init() {
	runtime.LockOSThread()
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&parentDeathSignal)), 0)
}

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
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		began := time.Now()
		output, _ := child.CombinedOutput()
		if took := time.Since(began); want == 0 && took < time.Second {
			t.Errorf("the process started twice within %v", took)
		}
		if got := child.ProcessState.ExitCode(); got != want || !strings.Contains(string(output), "panic: planted") {
			t.Errorf("after a crash in %s, the status is %d and not %d:\n%s", place, got, want, output)
		}
	}
}

func crashOnce(t *testing.T, place, path string) {
	if _, err := os.Stat(path); err == nil { // it has started again
		if syscall.Signal(parentDeathSignal) != syscall.SIGKILL {
			t.Error("the new process would outlive its supervisor")
		}
		return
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
