package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// A thinDisk is ext4 on a loop device, over a sparse file in a small tmpfs. While that is full, writes
// succeed and their syncs fail, as on a thinly provisioned volume.
type thinDisk struct {
	t           *testing.T
	pool, mount string
}

func (d thinDisk) run(command string, arguments ...string) error {
	if output, err := exec.Command(command, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// attach mounts the disk. Left to zero its inode tables, ext4 would give their space back to the pool some seconds later.
func (d thinDisk) attach() error {
	return d.run("mount", "-o", "loop,noinit_itable", filepath.Join(d.pool, "image"), d.mount)
}

// moveToThinDisk restarts a node with one part of its directory on such a disk.
func moveToThinDisk(t *testing.T, n *testcluster.Node, part string) thinDisk {
	d := thinDisk{t, t.TempDir(), t.TempDir()}
	if err := syscall.Mount("tmpfs", d.pool, "tmpfs", 0, "size=128m,huge=never"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(d.pool, syscall.MNT_DETACH)) })
	image := filepath.Join(d.pool, "image")
	err := d.run("mkfs.ext4", "-q", "-b", "4096", "-J", "size=16", image, "1G")
	if err == nil { // only data is to fail, so the journal and the tables get their space now
		err = d.run("sh", "-c", `start=$(debugfs -R 'bmap <8> 0' "$0" 2>/dev/null) &&
			fallocate -o $((start * 4096)) -l 16M "$0" && fallocate -l 16M "$0"`, image)
	}
	if err == nil {
		err = d.attach()
	}
	if err != nil {
		t.Skipf("cannot make a file system on a loop device: %v", err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(d.mount, syscall.MNT_DETACH)) })
	n.Stop()
	old, moved := filepath.Join(n.Dir, part), filepath.Join(d.mount, "part")
	must(t, errors.Join(d.run("cp", "-a", "--sparse=always", old, moved), os.RemoveAll(old), os.Symlink(moved, old), d.run("sync", "-f", moved)))
	n.Restart()
	return d
}

// fill takes all of the pool's space but for some bytes, which are free at every moment.
func (d thinDisk) fill(spare int64) {
	var pool syscall.Statfs_t
	must(d.t, syscall.Statfs(d.pool, &pool))
	filler := make([]byte, int64(pool.Bavail)*pool.Bsize-spare)
	if err := os.WriteFile(filepath.Join(d.pool, "filler"), filler, 0o600); err != nil && !errors.Is(err, syscall.ENOSPC) {
		d.t.Fatalf("filling the pool: %v", err)
	}
}

// shows reports whether some file reads as if it had the text, be that only in the kernel's cache.
func (d thinDisk) shows(text string) bool {
	paths, _ := filepath.Glob(filepath.Join(d.mount, "part", "*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		return strings.Contains(string(content), text)
	})
}

func (d thinDisk) empty() { must(d.t, os.Remove(filepath.Join(d.pool, "filler"))) }

// remount empties the kernel's cache.
func (d thinDisk) remount() {
	testcluster.Eventually(d.t, "the disk to be free", func() error { return syscall.Unmount(d.mount, 0) })
	must(d.t, d.attach())
}

// The trap is that of TestTrapWritesAfterAFailedSyncOfTheLogOutlastTheCache, with the real kernel, and for etcd's log too.
func TestTrapWritesAfterARealFailedSyncOutlastTheCache(t *testing.T) {
	t.Parallel()
	wide := strings.Repeat("x", 400<<10)
	for part, write := range map[string]string{
		"raft": wideInsert,
		"etcd": "CREATE VIEW wide AS SELECT '" + wide + "'",
	} {
		t.Run(part, func(t *testing.T) {
			n := startWithNotes(t, 1).Node(1)
			d := moveToThinDisk(t, n, map[string]string{"raft": "raft", "etcd": "etcd/member/wal"}[part])
			conn := n.Connect()
			var spare int64
			if part == "etcd" {
				// Small entries come before the wide one. If one of those failed, the next append would write its page again.
				spare = 256 << 10
			}
			d.fill(spare)
			if conn.Try(write) == nil {
				t.Fatal("a write was acknowledged though its sync must have failed")
			}
			awaitLog(t, n, map[string]string{"raft": diskFailed, "etcd": "the embedded etcd has failed"}[part])
			n.Kill()
			if part == "etcd" && !d.shows(wide) {
				t.Fatal("the sync that failed was not that of the wide entry")
			}
			d.empty()

			n.Restart()
			conn = n.Connect()
			conn.Do("CREATE TABLE later (id int PRIMARY KEY)")
			for id := range 200 {
				conn.Do("INSERT INTO later VALUES ($1)", id)
			}
			n.Kill()
			d.remount()
			n.Restart()
			if count := n.Connect().Int("SELECT count(*) FROM later"); count != 200 {
				t.Errorf("%d of 200 rows are left", count)
			}
		})
	}
}
