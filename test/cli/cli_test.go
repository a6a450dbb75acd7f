package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// run runs ledgerline to its end, and returns what it printed on each stream.
func run(t *testing.T, args ...string) (stdout, stderr string, err error) {
	t.Helper()
	var out, errOut bytes.Buffer
	command := exec.CommandContext(t.Context(), testcluster.Binary(t), args...)
	command.Stdout, command.Stderr, command.SysProcAttr = &out, &errOut, supervisor.DieWithParent()
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	err = command.Run()
	return out.String(), errOut.String(), err
}

func succeeds(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, err := run(t, args...)
	if err != nil {
		t.Fatalf("ledgerline %s: %v\n%s%s", strings.Join(args, " "), err, stdout, stderr)
	}
	return stdout
}

func fails(t *testing.T, want string, args ...string) {
	t.Helper()
	if stdout, stderr, err := run(t, args...); err == nil || !strings.Contains(stdout+stderr, want) {
		t.Errorf("ledgerline %s: got %v, want a failure with %q in\n%s%s", strings.Join(args, " "), err, want, stdout, stderr)
	}
}

func contains(t *testing.T, text string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			t.Errorf("want %q in\n%s", want, text)
		}
	}
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v in\n%s", err, text)
	}
	return value
}

// A process runs in the background, until the test ends at the latest.
type process struct {
	*exec.Cmd
	t *testing.T
}

func spawn(t *testing.T, argv ...string) process {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	p := process{exec.Command(argv[0], argv[1:]...), t}
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, supervisor.DieWithParent()
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = p.Process.Signal(syscall.SIGTERM)
		_ = p.Wait()
		if output, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s:\n%s", strings.Join(argv[1:], " "), output)
		}
	})
	return p
}

// interrupt is Ctrl-C, after which the process must end well.
func (p process) interrupt() {
	p.t.Helper()
	if err := errors.Join(p.Process.Signal(os.Interrupt), p.Wait()); err != nil {
		p.t.Fatal(err)
	}
}

// freePorts also waits for the test's turn to run a cluster.
func freePorts(t *testing.T, count int) (first int) {
	t.Helper()
	testcluster.Binary(t)
	testcluster.AwaitTurn(t, count)
	ports, err := supervisor.ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ports.Close() })
	return ports.First
}

func dsnAt(port int) string { return supervisor.DSN(fmt.Sprint("127.0.0.1:", port)) }

// try runs statements on a new connection, and returns the last value of the last.
func try(dsn, statements string) (value string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			value = string(row[0])
		}
	}
	return value, err
}

func sql(t *testing.T, dsn, statements string) {
	t.Helper()
	if _, err := try(dsn, statements); err != nil {
		t.Fatalf("%s: %v", statements, err)
	}
}

// answers waits until a node answers a query, and checks the answer.
func answers(t *testing.T, dsn, query, want string) {
	t.Helper()
	var got string
	testcluster.Eventually(t, query, func() (err error) {
		got, err = try(dsn, query)
		return err
	})
	if got != want {
		t.Errorf("%s: got %s, want %s", query, got, want)
	}
}
