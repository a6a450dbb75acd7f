package supervisor

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// shell returns a node that runs a script.
func shell(t *testing.T, script string) *Node {
	t.Helper()
	n := &Node{Description: Description{Argv: []string{"/bin/sh", "-c", script}}, LogPath: filepath.Join(t.TempDir(), "log")}
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Kill)
	return n
}

func TestTheLogSaysHowAProcessEnded(t *testing.T) {
	for _, c := range []struct {
		script string
		signal syscall.Signal // 0 is no signal
		want   string
	}{
		{"exit 3", 0, "exited with status 3"},
		{"kill -KILL $$", 0, "was ended by signal 9 (killed)"},
		{"exec sleep 600", syscall.SIGTERM, "was ended by signal 15 (terminated)"},
		{"exec sleep 600", syscall.SIGKILL, "was killed by its supervisor"},
	} {
		n := shell(t, c.script)
		<-n.Signal(c.signal)
		if got := n.LogTail(1); !strings.HasSuffix(got, c.want) {
			t.Errorf("%q ended with %q, want %q", c.script, got, c.want)
		}
	}
}

// A child dies with the thread that forked it, and the Go runtime may give any thread to the
// goroutine that watches a node. So that goroutine must not end its thread.
func TestTrapANodesDeathTakesNoOtherChild(t *testing.T) {
	var others []*exec.Cmd
	for range 50 {
		other := exec.CommandContext(t.Context(), "sleep", "600")
		other.SysProcAttr = DieWithParent()
		if err := other.Start(); err != nil {
			t.Fatal(err)
		}
		others = append(others, other)
		shell(t, "exec sleep 600").Kill()
	}
	for _, other := range others {
		_ = other.Process.Signal(syscall.SIGTERM)
		if err := other.Wait(); other.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
			t.Fatalf("another child had ended already: %v", err)
		}
	}
}
