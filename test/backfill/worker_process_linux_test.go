package backfill

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// findProcess returns a live process that meets a condition, or 0.
func findProcess(condition func(procfs.ProcStat) bool) int {
	all, _ := procfs.AllProcs()
	i := slices.IndexFunc(all, func(p procfs.Proc) bool {
		stat, err := p.Stat()
		return err == nil && stat.State != "Z" && condition(stat)
	})
	if i < 0 {
		return 0
	}
	return all[i].PID
}

func workerOf(n *testcluster.Node) int {
	return findProcess(func(stat procfs.ProcStat) bool { return stat.PPID == n.PID() })
}

// The worker is lost in the middle of each stage. One that is stopped stands for one that gets no CPU.
func TestLosingTheWorkerProcessCostsARetry(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]struct {
		after  string
		signal syscall.Signal
	}{
		"killed while scanning":  {"backfill.scan", syscall.SIGKILL},
		"killed while sorting":   {"backfill.shuffle", syscall.SIGKILL},
		"killed while verifying": {"backfill.verify", syscall.SIGKILL},
		"starved":                {"backfill.shuffle", syscall.SIGSTOP},
	} {
		t.Run(name, func(t *testing.T) {
			c, conn := startLarge(t, 1, 1)
			node, pid := c.Nodes[0], c.Nodes[0].PID()
			clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})
			c.hold(loss.after)
			job := detach(conn)
			c.awaitHeld(loss.after)
			c.hold("backfill.yield")
			c.release(loss.after)
			c.awaitHeld("backfill.yield")

			worker := workerOf(node)
			if attributes, err := unix.SchedGetAttr(worker, 0); worker == 0 || err != nil || attributes.Policy != unix.SCHED_BATCH && attributes.Policy != unix.SCHED_IDLE {
				t.Fatalf("the worker process %d is scheduled as %+v (%v)", worker, attributes, err)
			}
			if err := syscall.Kill(worker, loss.signal); err != nil {
				t.Fatal(err)
			}
			c.release("backfill.yield")
			c.awaitJob(conn, job, "done")
			clients.Stop(conn)
			traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
			c.auditLeaks()
			if workerOf(node) == worker || node.PID() != pid {
				t.Errorf("the worker is %d and was %d; the node is %d and was %d", workerOf(node), worker, node.PID(), pid)
			}
		})
	}
}

func TestTheWorkerProcessDiesWithItsNode(t *testing.T) {
	c, conn := startLarge(t, 1, 1)
	c.hold("backfill.shuffle")
	detach(conn)
	worker := workerOf(c.awaitHeld("backfill.shuffle"))
	if worker == 0 {
		t.Fatal("there is no worker process")
	}
	c.Nodes[0].Kill()
	c.eventually("the worker to exit", func() bool { return findProcess(func(stat procfs.ProcStat) bool { return stat.PID == worker }) == 0 })
}

// tcpSocketsOf counts the TCP connections that a process holds.
func tcpSocketsOf(t *testing.T, pid int) (count int) {
	const inodeField = 9
	sockets, err := os.ReadFile("/proc/net/tcp")
	if err != nil {
		t.Fatal(err)
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	targets, _ := process.FileDescriptorTargets()
	for line := range strings.Lines(string(sockets)) {
		if slices.Contains(targets, fmt.Sprintf("socket:[%s]", strings.Fields(line)[inodeField])) {
			count++
		}
	}
	return count
}

// The receivers' workers are killed while the sender's waits for their answers.
func TestWorkerProcessesCopyTheFiles(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &cluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{Shards: 1, Secure: secure, Flags: []string{"--memory", "512MB"}})}
			conn := c.Nodes[0].Connect()
			traffic.Load(conn, rows)
			c.hold("backfill.ingest")
			job := detach(conn)
			c.eventually("the files to be on every replica", func() bool {
				return c.sum(func(n *testcluster.Node) int { return n.Point("backfill.ingest").Held() }) == len(c.Nodes)
			})
			for _, n := range c.Nodes {
				c.eventually("the worker to hold a copy's connection", func() bool { return tcpSocketsOf(t, workerOf(n)) > 0 })
			}
			for _, n := range c.Nodes {
				if worker := workerOf(n); worker != 0 && tcpSocketsOf(t, worker) == 1 {
					if err := syscall.Kill(worker, syscall.SIGKILL); err != nil {
						t.Fatal(err)
					}
				}
			}
			c.release("backfill.ingest")
			c.awaitJob(conn, job, "done")
			traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
			c.eventually("the connections to close", func() bool {
				return c.sum(func(n *testcluster.Node) int { return tcpSocketsOf(t, workerOf(n)) }) == 0
			})
		})
	}
}

// The first build has a node of the last release, and so neither feeds nor a secret. The second has both.
func TestWorkerProcessesShuffleDuringAndAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &cluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{
				Shards: 6, Secure: secure, Release: testcluster.FormatSix, Faults: []string{"spool.spill"}, Flags: []string{"--memory", "512MB", "--lease", "2s"},
			})}
			hits := func(point string) int { return c.sum(func(n *testcluster.Node) int { return n.Point(point).Hits() }) }
			upgrade := func(n *testcluster.Node) {
				n.Stop()
				n.Upgrade()
				n.Restart()
			}
			build := func() {
				conn := c.Nodes[0].Connect()
				conn.Do(createIndex)
				traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
				conn.Do("DROP INDEX by_buyer")
			}
			traffic.Load(c.Nodes[0].Connect(), rows)
			upgrade(c.Nodes[0])
			upgrade(c.Nodes[1])
			build()
			if fed := hits("backfill.feed"); fed > 0 {
				t.Errorf("%d feeds before the upgrade", fed)
			}
			upgrade(c.Nodes[2])
			c.AwaitNewest()
			build()
			if fed, failed := hits("backfill.feed"), hits("backfill.feed-failed"); failed >= fed {
				t.Errorf("%d of %d feeds failed", failed, fed)
			}
		})
	}
}
