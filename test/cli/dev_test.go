package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/testcluster"
)

// A manifestNode spells out the names that outside scripts depend on.
type manifestNode struct {
	ID      int      `json:"id"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	HTTP    string   `json:"http"`
	DSN     string   `json:"dsn"`
	Argv    []string `json:"argv"`
	Running bool     `json:"running"`
}

// awaitManifest waits until cluster.json exists and, if given, meets a condition.
func awaitManifest(t *testing.T, dir string, condition func([]manifestNode) bool) (nodes []manifestNode) {
	t.Helper()
	testcluster.Eventually(t, "cluster.json", func() error {
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		if err != nil {
			return err
		}
		nodes = decode[map[string][]manifestNode](t, string(text))["nodes"]
		if condition != nil && !condition(nodes) {
			return errors.New(string(text))
		}
		return nil
	})
	return nodes
}

func kill(t *testing.T, pid int) {
	t.Helper()
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
}

func TestDevRunsFiveNodesAndBringsThemBack(t *testing.T) {
	t.Parallel()
	port, dir := freePorts(t, 5), t.TempDir()
	argv := []string{testcluster.Binary(t), "dev", "--nodes", "5", "--shards", "20", "--dir", dir, "--port", strconv.Itoa(port), "--lease", "3s", "--memory", "256MB"}
	dev := spawn(t, argv...)
	nodes := awaitManifest(t, dir, nil)

	// The file is the promise that every node serves SQL: nothing here is retried.
	sql(t, nodes[0].DSN, "CREATE TABLE t (k int PRIMARY KEY)")
	for i, node := range nodes {
		if node.ID != i+1 || node.DSN != dsnAt(port+i) || node.Dir != filepath.Join(dir, fmt.Sprint("n", i+1)) {
			t.Errorf("node %d is described as %+v", i+1, node)
		}
		sql(t, node.DSN, fmt.Sprintf("INSERT INTO t VALUES (%d)", i))
	}
	contains(t, strings.Join(nodes[0].Argv, " "), "--memory 268435456")
	contains(t, succeeds(t, "status", "--dsn", nodes[4].DSN), "5 of 5 nodes are live. 20 of 20 shards have a leader.")
	status := decode[admin.Status](t, succeeds(t, "status", "--json", "--dsn", "postgres://127.0.0.1:1/,"+nodes[0].DSN))
	if len(status.Nodes) != 5 || len(status.Shards) != 20 || len(status.Shards[0].Replicas) != 3 {
		t.Errorf("got %+v", status)
	}
	fails(t, "in use", argv[1:]...)

	kill(t, nodes[1].PID)
	restarted := awaitManifest(t, dir, func(now []manifestNode) bool { return now[1].Running && now[1].PID != nodes[1].PID })
	answers(t, nodes[1].DSN, "SELECT count(*) FROM t", "5")

	dev.interrupt()
	for _, node := range restarted {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("node %d outlived dev", node.ID)
		}
	}
	fails(t, "--nodes 5 --shards 20", "dev", "--dir", dir, "--nodes", "3")
	spawn(t, argv...)
	answers(t, awaitManifest(t, dir, nil)[3].DSN, "SELECT count(*) FROM t", "5")
}

func TestANodesArgvBringsItBackWithNoDisk(t *testing.T) {
	t.Parallel()
	port, dir := freePorts(t, 3), t.TempDir()
	spawn(t, testcluster.Binary(t), "dev", "--dir", dir, "--port", strconv.Itoa(port), "--no-restart")
	victim := awaitManifest(t, dir, nil)[2]
	sql(t, victim.DSN, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (7)")

	kill(t, victim.PID)
	awaitManifest(t, dir, func(now []manifestNode) bool { return !now[2].Running })
	if err := os.RemoveAll(victim.Dir); err != nil {
		t.Fatal(err)
	}
	pid := spawn(t, victim.Argv...).Process.Pid
	awaitManifest(t, dir, func(now []manifestNode) bool { return now[2].Running && now[2].PID == pid })
	answers(t, victim.DSN, "SELECT k FROM t", "7")
}

func TestNodesDieWithDev(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ties a process to its parent")
	}
	t.Parallel()
	port, dir := freePorts(t, 1), t.TempDir()
	dev := spawn(t, testcluster.Binary(t), "dev", "--nodes", "1", "--dir", dir, "--port", strconv.Itoa(port))
	node := awaitManifest(t, dir, nil)[0]
	kill(t, dev.Process.Pid)
	awaitDeath(t, node.PID)
}

func awaitDeath(t *testing.T, pid int) {
	t.Helper()
	testcluster.Eventually(t, "the node to die", func() error {
		// A process that is dead, but not yet reaped, has no executable.
		if _, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
			return errors.New("it lives")
		}
		return nil
	})
}

// When a process group loses its last parent in the session while a member is
// stopped, the kernel sends SIGHUP to the whole group.
func TestTrapAPausedNodeOutlivesTheShellThatStartedDev(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	t.Parallel()
	port, dir := freePorts(t, 1), t.TempDir()
	shell := exec.Command("sh", "-c", `"$@" & wait`, "sh",
		testcluster.Binary(t), "dev", "--nodes", "1", "--no-restart", "--dir", dir, "--port", strconv.Itoa(port))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	var node manifestNode
	t.Cleanup(func() {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		awaitDeath(t, node.PID)
	})
	node = awaitManifest(t, dir, nil)[0]

	_ = syscall.Kill(node.PID, syscall.SIGSTOP)
	testcluster.Eventually(t, "the node to pause", func() error {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID))
		for _, thread := range threads {
			if status, _ := os.ReadFile(thread); !strings.Contains(string(status), "(stopped)") {
				return errors.New("it runs")
			}
		}
		return nil
	})
	kill(t, shell.Process.Pid)
	_ = shell.Wait()
	_ = syscall.Kill(node.PID, syscall.SIGCONT)
	answers(t, node.DSN, "SELECT count(*) FROM ledgerline.nodes", "1")
}

func TestStartAloneIsAWholeDatabase(t *testing.T) {
	t.Parallel()
	port, dir := freePorts(t, 2), t.TempDir()
	start := func(port int) []string {
		return []string{testcluster.Binary(t), "start", "--dir", dir, "--listen", fmt.Sprint("127.0.0.1:", port), "--memory", "256MB"}
	}
	node := spawn(t, start(port)...)
	succeeds(t, "init", "--addr", fmt.Sprint("127.0.0.1:", port), "--alone")
	answers(t, dsnAt(port), "SELECT count(*) FROM ledgerline.nodes", "1")
	sql(t, dsnAt(port), "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'kept')")
	sql(t, dsnAt(port), "CREATE INDEX t_v ON t (v)")
	fails(t, "in use", start(port + 1)[1:]...)

	contains(t, succeeds(t, "jobs", "--watch", "--dsn", dsnAt(port)), "CREATE INDEX t_v", "done")
	jobs := decode[[]admin.Job](t, succeeds(t, "jobs", "--json", "--dsn", dsnAt(port)))
	if last := jobs[len(jobs)-1]; last.IndexName != "t_v" || last.Status != "done" || last.FinishedAt == nil {
		t.Errorf("got %+v", last)
	}

	node.interrupt()
	spawn(t, start(port)...)
	answers(t, dsnAt(port), "SELECT v FROM t", "kept")
}

func TestMistakesAreExplained(t *testing.T) {
	t.Parallel()
	fails(t, `"dir" not set`, "start")
	fails(t, "such as 512MB", "start", "--dir", t.TempDir(), "--memory", "lots")
	fails(t, "number of nodes", "dev", "--dir", t.TempDir(), "--nodes", "-1")
	fails(t, "no node answered", "status", "--dsn", "postgres://127.0.0.1:1/")
	fails(t, "no variant", "workload", "run", "--variant", "fancy")
}
