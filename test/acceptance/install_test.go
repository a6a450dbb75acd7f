//go:build acceptance

package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The first two tests install the commit that is checked out, without the changes in the working tree.
// All compile at a low priority, so as not to starve the other tests' clusters.

func TestTheDemoRunsAfterGoInstall(t *testing.T) {
	t.Parallel()
	need(t, "git")
	clone, bin := t.TempDir(), t.TempDir()
	succeeds(t, "git", "clone", root, clone)
	// The flag is Go's default, which this machine's GOFLAGS may have changed.
	succeeds(t, "env", "GOBIN="+bin, "nice", "go", "-C", clone, "install", "-buildvcs=auto", "./cmd/ledgerline")
	must(0, os.RemoveAll(clone))
	checkInstalled(t, filepath.Join(bin, "ledgerline"))
}

func TestTheDemoRunsFromTheArchive(t *testing.T) {
	t.Parallel()
	need(t, "git", "tar", "sha256sum")
	dir := t.TempDir()
	succeeds(t, "nice", root+"/scripts/release", dir)
	succeeds(t, "sh", "-ec", `cd "$0"; sha256sum -c ledgerline-*.tar.gz.sha256; tar xzf ledgerline-*.tar.gz`, dir)
	unpacked := strings.TrimSuffix(must(filepath.Glob(dir + "/*.tar.gz"))[0], ".tar.gz")
	for _, file := range []string{"README.md", "docs/DEPLOYMENT.md", "deploy/ledgerline.service"} {
		must(os.Stat(filepath.Join(unpacked, file)))
	}
	if version := checkInstalled(t, filepath.Join(unpacked, "ledgerline")); !strings.Contains(unpacked, "/ledgerline-"+version+"-") {
		t.Errorf("%s holds version %s", unpacked, version)
	}
}

// checkInstalled runs a binary in an empty directory, with no other program on its path.
func checkInstalled(t *testing.T, binary string) (version string) {
	run := func(command string) string {
		process := exec.CommandContext(t.Context(), binary, command)
		process.Dir, process.Env = t.TempDir(), []string{"TMPDIR=" + t.TempDir()}
		output, err := process.CombinedOutput()
		if err != nil {
			t.Fatalf("ledgerline %s: %v\n%s", command, err, output)
		}
		return string(output)
	}
	version, _, _ = strings.Cut(strings.TrimPrefix(run("version"), "ledgerline "), ",")
	commit := succeeds(t, "git", "rev-parse", "HEAD")[:12]
	if tags := succeeds(t, "git", "tag", "--points-at", "HEAD"); !strings.HasSuffix(version, commit) && !strings.Contains(tags, version+"\n") {
		t.Errorf("the version %q names neither the commit %s nor a tag of it", version, commit)
	}

	testcluster.AwaitTurn(t, 3)
	if output := run("demo"); !strings.Contains(output, "index orders_buyer equals the table") {
		t.Errorf("the demo did not check its index:\n%s", output)
	}
	return version
}

// Every other run of torture in these tests has a binary with fault hooks. The one that users install has none.
func TestTortureRunsOnABinaryWithoutFaultHooks(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "ledgerline")
	succeeds(t, "nice", "go", "build", "-o", binary, root+"/cmd/ledgerline")
	testcluster.AwaitTurn(t, 3)
	succeeds(t, binary, "torture", "--seed", "1", "--nodes", "3", "--light", "--duration", "5s", "--dir", t.TempDir())
}
