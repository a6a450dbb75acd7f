package disk

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// moveToSmallDisk restarts a node on a file system of its own.
func moveToSmallDisk(t *testing.T, n *testcluster.Node) {
	n.Stop()
	old := n.Dir + ".old"
	must(t, errors.Join(os.Rename(n.Dir, old), os.Mkdir(n.Dir, 0o700)))
	if err := syscall.Mount("tmpfs", n.Dir, "tmpfs", 0, "size=160m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(n.Dir, syscall.MNT_DETACH)) })
	must(t, os.CopyFS(n.Dir, os.DirFS(old)))
	n.Restart()
}

// fill takes all the space that is free now, as another program might.
func fill(t *testing.T, n *testcluster.Node) {
	file, err := os.OpenFile(filepath.Join(n.Dir, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(t, err)
	defer file.Close()
	var free syscall.Statfs_t
	must(t, syscall.Statfs(n.Dir, &free))
	if _, err := file.Write(make([]byte, int64(free.Bavail)*free.Bsize)); !errors.Is(err, syscall.ENOSPC) {
		must(t, err)
	}
}

func empty(t *testing.T, n *testcluster.Node) { must(t, os.Remove(filepath.Join(n.Dir, "filler"))) }

func TestDropFreesSpaceOnADiskThatTheDatabaseFilled(t *testing.T) {
	c := startLoaded(t, 1, "--retention", "1s", "--memory", "256MB")
	moveToSmallDisk(t, c.Node(1))
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE bulk (id int PRIMARY KEY, data bytea)")
	data, stored := make([]byte, 256<<10), 0
	for ; ; stored++ {
		rand.Read(data)
		if err := conn.Try("INSERT INTO bulk VALUES ($1, $2)", stored, data); testcluster.Code(err) == pgerr.DiskFull {
			break
		} else {
			must(t, err)
		}
	}
	if n := conn.Int("SELECT count(*) FROM bulk"); n != int64(stored) {
		t.Fatalf("%d rows were acknowledged, and %d are there", stored, n)
	}
	conn.Do("DROP TABLE bulk")
	testcluster.Eventually(t, "the table's space to be freed", func() error {
		if c.Node(1).Metric("ledgerline_disk_free_bytes") < 64<<20 {
			return errors.New("it is not")
		}
		return conn.Try(touch)
	})
}

func TestALoneNodeOutlastsADiskThatSomethingElseFilled(t *testing.T) {
	c := startLoaded(t, 1)
	n := c.Node(1)
	moveToSmallDisk(t, n)
	conn := n.Connect()
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	fill(t, n)
	awaitCode(t, conn, pgerr.DiskFull, touch)
	conn.Do("DELETE FROM orders WHERE id = 1")
	conn.Do("DROP INDEX by_buyer")

	n.Kill()
	fill(t, n)
	n.Start()
	testcluster.Eventually(t, "the node to say why it does not start", func() error {
		if _, err := n.Dial(t.Context()); testcluster.Code(err) != pgerr.DiskFull {
			return errors.Join(errors.New("it does not"), err)
		}
		return nil
	})
	empty(t, n)
	n.AwaitReady()
	conn = n.Connect()
	awaitCode(t, conn, "", touch)
	if left := conn.Int("SELECT count(*) FROM orders"); left != rows-1 {
		t.Fatalf("%d rows are left", left)
	}
}

// With not a byte left, the log waits, and the node's member of etcd fails.
func TestANodeReturnsFromADiskWithNothingLeft(t *testing.T) {
	c := startLoaded(t, 3)
	faulty := c.Node(1)
	moveToSmallDisk(t, faulty)
	load, conn := startTraffic(t, c.Nodes[1:]...), c.Node(2).Connect()
	awaitLeading(t, faulty, true)
	testcluster.Eventually(t, "etcd to run out of space", func() error {
		fill(t, faulty) // again and again, to take the ballast too
		conn.Do("CREATE TABLE t" + rand.Text() + " (id int PRIMARY KEY)")
		if !strings.Contains(faulty.Log(), "the embedded etcd has failed") {
			return errors.New("it has not")
		}
		return nil
	})
	load.AwaitWrites(200)
	empty(t, faulty)
	awaitLeading(t, faulty, true)
	load.Stop(faulty.Connect())
}

func freeBytes(t *testing.T, n *testcluster.Node) int64 {
	var usage syscall.Statfs_t
	must(t, syscall.Statfs(n.Dir, &usage))
	return int64(usage.Bavail) * usage.Bsize
}

// Only one node has a small disk. The others go on without it, and then drop the table that filled it.
func TestDropFreesSpaceOnAFullNodeThatHasFallenBehind(t *testing.T) {
	c := startLoaded(t, 3, "--retention", "1s", "--memory", "256MB")
	full, conn := c.Node(3), c.Node(1).Connect()
	moveToSmallDisk(t, full)
	awaitLeading(t, full, true)
	conn.Do("CREATE TABLE bulk (id int PRIMARY KEY, data bytea)")
	data := make([]byte, 512<<10)
	for row := range 380 { // 30 MB more than the disk
		rand.Read(data)
		testcluster.Eventually(t, "an insert", func() error {
			return conn.Try("INSERT INTO bulk VALUES ($1, $2) ON CONFLICT DO NOTHING", row, data)
		})
	}
	awaitLog(t, full, "the disk is full")
	awaitCode(t, conn, "", touch)
	awaitCode(t, conn, "", "DROP TABLE IF EXISTS bulk")
	testcluster.Eventually(t, "the table's space to be freed", func() error {
		if freeBytes(t, full) < 48<<20 {
			return errors.New("it is not")
		}
		return nil
	})
	awaitLeading(t, full, true)
	full.AwaitReady()
	if n := full.Connect().Int("SELECT count(*) FROM orders WHERE note = 'touched'"); n != 40 {
		t.Fatalf("%d rows", n)
	}
}

// A crash leaves the files of a sort, a build or a snapshot behind, and they may be what filled the disk.
func TestANodeStartsOnADiskThatItsTemporaryFilesFill(t *testing.T) {
	n := startLoaded(t, 1).Node(1)
	moveToSmallDisk(t, n)
	n.Kill()
	snapshots := filepath.Join(n.Dir, "raft", "snapshots")
	must(t, os.MkdirAll(snapshots, 0o700))
	fill(t, n)
	must(t, os.Rename(filepath.Join(n.Dir, "filler"), filepath.Join(snapshots, "0.sst")))
	n.Start()
	n.AwaitReady()
}
