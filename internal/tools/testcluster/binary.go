package testcluster

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/internal/tools/turn"
)

// Binary returns the path of a ledgerline built with fault points, and with
// the race detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	check(t, err)
	return path
}

// BinaryVariable names the result of a call of Build, which the tests then use as it is.
const BinaryVariable = "LEDGERLINE_TEST_BINARY"

var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	if underRaceDetector() {
		return Build("-race")
	}
	return Build()
})

// Build builds a ledgerline with fault points and with these flags of "go build". Its path is the same
// for every test process of a checkout, so the go command links only when the sources have changed.
func Build(flags ...string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	if err := dependOnSources(root); err != nil {
		return "", err
	}
	args := append([]string{"build", "-tags=faults,invariants", "-buildvcs=false"}, flags...)
	name := fmt.Sprintf("ledgerline-%.6x", sha256.Sum256(fmt.Append(nil, root, args)))

	lock, err := turn.Lock(name + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(turn.Dir(), name)
	build := exec.Command("go", append(args, "-o", path, "./cmd/ledgerline")...)
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building ledgerline: %w\n%s", err, output)
	}
	return path, nil
}

func moduleRoot() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
}

func underRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// dependOnSources lists the directories of the server's code. The go command
// reuses a test's result until a file that the test looked at changes, and
// would otherwise not know that these matter.
func dependOnSources(root string) error {
	for _, dir := range []string{"cmd", "internal"} {
		visit := func(_ string, _ fs.DirEntry, err error) error { return err }
		if err := filepath.WalkDir(filepath.Join(root, dir), visit); err != nil {
			return err
		}
	}
	_, err := os.Stat(filepath.Join(root, "go.mod"))
	return err
}
