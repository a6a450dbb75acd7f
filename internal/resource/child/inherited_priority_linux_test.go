package child

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/tools/knownbug"
)

// A process that inherits idle priority has it on its first thread too, which endStrays cannot end.
func TestKnownBugWorkNeverBeginsInAProcessAtIdlePriority(t *testing.T) {
	const variable = "LEDGERLINE_TEST_IDLE"
	if os.Getenv(variable) != "" {
		workAtInheritedIdlePriority(t)
		return
	}
	command := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	command.Env = append(os.Environ(), variable+"=1")
	pipe, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	output := bufio.NewReader(pipe)
	if line, err := output.ReadString('\n'); line != "idle\n" {
		t.Fatalf("it printed %q: %v", line, err)
	}
	// A slower machine only makes it likelier that the work has not begun by then.
	defer time.AfterFunc(time.Second, func() { _ = command.Process.Kill() }).Stop()
	var bug error
	switch line, _ := output.ReadString('\n'); line {
	case "":
		bug = errors.New("the work has not begun after a second")
	case "working\n":
	default:
		t.Fatalf("it printed %q", line)
	}
	knownbug.Expect(t, bug)
}

func workAtInheritedIdlePriority(t *testing.T) {
	const nobody = 65534
	err := unix.Setrlimit(unix.RLIMIT_NICE, new(unix.Rlimit))
	if err == nil && os.Getuid() == 0 {
		err = syscall.Setuid(nobody)
	}
	if err := errors.Join(err, setPolicy(os.Getpid(), unix.SCHED_IDLE)); err != nil {
		t.Fatal(err)
	}
	fmt.Println("idle")
	thread := new(Thread)
	thread.lock()
	if err := setPolicy(0, unix.SCHED_IDLE); err != nil {
		t.Fatal(err)
	}
	thread.Follow()
	fmt.Println("working")
}
