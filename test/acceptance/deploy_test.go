//go:build acceptance

package acceptance

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

const root = "../.."

func read(path string) string { return string(must(os.ReadFile(filepath.Join(root, path)))) }

func succeeds(t *testing.T, argv ...string) string {
	t.Helper()
	output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(argv, " "), err, output)
	}
	return string(output)
}

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// The guides are one script, of which the test changes only the ports.
func TestTheGuidesCommandsWork(t *testing.T) {
	t.Parallel()
	need(t, "bash", "psql", "curl")
	dir, bin := t.TempDir(), t.TempDir()
	must(0, os.Symlink(testcluster.Binary(t), filepath.Join(bin, "ledgerline")))
	testcluster.AwaitTurn(t, 3)
	ports := must(supervisor.ReservePorts(3))
	defer ports.Close()
	var script strings.Builder
	for _, guide := range []string{"DEPLOYMENT", "ADDING-AN-INDEX", "RECOVERY"} {
		for _, block := range shellBlock.FindAllStringSubmatch(read("docs/"+guide+".md"), -1) {
			script.WriteString(block[1])
		}
	}
	moved := strings.NewReplacer(":5441", fmt.Sprint(":", ports.First), ":5442", fmt.Sprint(":", ports.First+1), ":5443", fmt.Sprint(":", ports.First+2))

	ctx, cancel := context.WithTimeout(t.Context(), 4*testcluster.WaitTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", moved.Replace(script.String()))
	shell.Dir, shell.Env = dir, append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	if shell.Process != nil {
		syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // any nodes that it has left
	}
	if err != nil {
		t.Fatalf("%v, after:\n%s", err, output[max(0, len(output)-6000):])
	}
}

var metricName = regexp.MustCompile(`\b(ledgerline|process)_[a-z_]+`)

func TestTheAlertsAndTheDashboardAreValid(t *testing.T) {
	t.Parallel()
	need(t, "promtool")
	succeeds(t, "promtool", "check", "config", "--syntax-only", root+"/deploy/prometheus.yml")
	succeeds(t, "promtool", "test", "rules", root+"/deploy/alerts_test.yml")
	for _, link := range regexp.MustCompile(`RECOVERY.md#(\S+)`).FindAllStringSubmatch(read("deploy/alerts.yml"), -1) {
		if !strings.Contains(strings.ToLower(read("docs/RECOVERY.md")), "## "+strings.ReplaceAll(link[1], "-", " ")+"\n") {
			t.Errorf("there is no section %s", link[0])
		}
	}

	// promtool parses the dashboard's queries if they are given to it as rules.
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(0, json.Unmarshal([]byte(read("deploy/dashboard.json")), &dashboard))
	rules, path := "groups:\n- name: dashboard\n  rules:\n", filepath.Join(t.TempDir(), "rules.yml")
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	must(0, os.WriteFile(path, []byte(rules), 0o600))
	succeeds(t, "promtool", "check", "rules", path)

	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	_ = n.Connect().Try("SELECT 1 / 0") // so that there is an error to count
	metrics := string(must(n.Request("GET", "/metrics", testcluster.WaitTimeout)))
	for _, name := range metricName.FindAllString(read("deploy/alerts.yml")+read("deploy/dashboard.json"), -1) {
		if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
			t.Errorf("a node has no metric %s", name)
		}
	}
}

func TestTheUnitAndTheDockerfileFitTheBinary(t *testing.T) {
	t.Parallel()
	need(t, "systemd-analyze")
	unit, dockerfile := read("deploy/ledgerline.service"), read("Dockerfile")
	path := filepath.Join(t.TempDir(), "ledgerline.service")
	must(0, os.WriteFile(path, []byte(strings.ReplaceAll(unit, "/usr/local/bin/ledgerline", testcluster.Binary(t))), 0o644))
	if complaints := succeeds(t, "systemd-analyze", "verify", path); strings.Contains(complaints, "ledgerline.service") {
		t.Error(complaints)
	}
	if !strings.Contains(unit, "\nOOMPolicy=continue\n") {
		t.Error("systemd would stop the node when the kernel kills its worker")
	}
	if image := dockerfile[strings.LastIndex(dockerfile, "\nFROM "):]; !strings.Contains(image, "ca-certificates") {
		t.Error("the image has no root certificates")
	}
	help := succeeds(t, testcluster.Binary(t), "start", "--help")
	for _, flag := range regexp.MustCompile(`--[a-z-]+`).FindAllString(unit+dockerfile[strings.Index(dockerfile, "\nCMD"):], -1) {
		if !strings.Contains(help, "  "+flag+" ") {
			t.Errorf("start has no flag %s", flag)
		}
	}
	if release := regexp.MustCompile(`\ngo (\d+\.\d+)`).FindStringSubmatch(read("go.mod"))[1]; !strings.Contains(dockerfile, "FROM golang:"+release+"-") {
		t.Errorf("the Dockerfile does not build with Go %s", release)
	}
}
