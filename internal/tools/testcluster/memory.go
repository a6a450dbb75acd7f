package testcluster

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
)

// SkipUnlessMemoryIsMeasurable comes first in a test that calls Node.Memory.
func SkipUnlessMemoryIsMeasurable(t testing.TB) {
	if underRaceDetector() {
		t.Skip("the race detector multiplies memory")
	}
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
}

// Memory returns one of the kernel's figures for the node's process, in bytes:
// VmRSS for what is resident, VmHWM for the most that ever was.
func (n *Node) Memory(figure string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	check(n.t, err)
	var kilobytes int
	_, rest, _ := strings.Cut(string(status), figure+":")
	_, err = fmt.Sscan(rest, &kilobytes)
	check(n.t, err)
	return kilobytes << 10
}
