//go:build clients

package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

const debeziumProperties = `name=shop
connector.class=io.debezium.connector.postgresql.PostgresConnector
plugin.name=pgoutput
database.hostname=%s
database.port=%s
database.user=capture
database.dbname=ledgerline
publication.name=shop
topic.prefix=shop
tombstones.on.delete=false
converter.schemas.enable=false
offset.storage=org.apache.kafka.connect.storage.FileOffsetBackingStore
offset.storage.file.filename=%s
offset.flush.interval.ms=0
status.update.interval.ms=200
`

// A capture is one run of Debezium's engine. It applies the changes to a copy of a table (id, n).
type capture struct {
	*testing.T
	changes *json.Decoder
	copied  map[int]int
	stop    func()
}

func startCapture(s server, node *testcluster.Node, dir string, copied map[int]int) capture {
	host, port, _ := net.SplitHostPort(node.Address())
	properties := filepath.Join(dir, "properties")
	must(s.t, os.WriteFile(properties, fmt.Appendf(nil, debeziumProperties, host, port, filepath.Join(dir, "offsets")), 0o600))
	command := s.command("java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", installed("debezium/lib/*"), "testdata/Capture.java", properties)
	var log bytes.Buffer
	command.Stderr = &log
	input, err := command.StdinPipe()
	must(s.t, err)
	output, err := command.StdoutPipe()
	must(s.t, err)
	must(s.t, command.Start())
	return capture{s.t, json.NewDecoder(output), copied, func() {
		input.Close()
		_, _ = io.Copy(io.Discard, output)
		if err := command.Wait(); err != nil || strings.Contains(log.String(), "no longer available") || strings.Contains(log.String(), "] ERROR ") {
			s.t.Fatalf("Debezium: %v\n%s", err, tail(log.String()))
		}
	}}
}

// await reads up to the change that leaves the copy as it is wanted. It returns how many rows came from a snapshot.
func (c capture) await(want map[int]int) (fromSnapshot int) {
	for !maps.Equal(c.copied, want) {
		var change struct {
			Op            string
			Before, After struct{ ID, N int }
		}
		if err := c.changes.Decode(&change); err != nil {
			c.stop()
			c.Fatalf("the changes have ended at %v, and not at %v: %v", c.copied, want, err)
		}
		switch change.Op {
		case "d":
			delete(c.copied, change.Before.ID)
		case "r":
			fromSnapshot++
			fallthrough
		default:
			c.copied[change.After.ID] = change.After.N
		}
	}
	return fromSnapshot
}

// Debezium, as a user with REPLICATION, takes a snapshot, follows, and goes on at another node after the first has died.
func TestDebezium(t *testing.T) {
	t.Parallel()
	cluster, s := startLedgerline(t, 3)
	conn, dir, copied := cluster.Node(3).Connect(), t.TempDir(), map[int]int{}
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (2, 20); CREATE USER capture REPLICATION; GRANT SELECT ON t TO capture")
	conn.Do("CREATE PUBLICATION shop FOR TABLE t")

	first := startCapture(s, cluster.Node(1), dir, copied)
	if got := first.await(map[int]int{1: 10, 2: 20}); got != 2 {
		t.Errorf("the snapshot had %d rows", got)
	}
	conn.Do("INSERT INTO t VALUES (3, 30)")
	conn.Do("UPDATE t SET n = n + 1")
	conn.Do("DELETE FROM t WHERE id = 1")
	first.await(map[int]int{2: 21, 3: 31})
	testcluster.Eventually(t, "the consumer's confirmation", func() error {
		return conn.Try(`SELECT 1 / count(*) FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid
			WHERE usename = 'capture' AND flush_lsn = confirmed_flush_lsn AND flush_lag > '0' AND restart_lsn <> flush_lsn`)
	})
	first.stop()

	cluster.Node(1).Kill()
	testcluster.Eventually(t, "a write without the first node", func() error { return conn.Try("INSERT INTO t VALUES (4, 40) ON CONFLICT DO NOTHING") })
	testcluster.Eventually(t, "the release of the slot", func() error { return conn.Try("SELECT 1 / count(*) FROM pg_replication_slots WHERE NOT active") })
	second := startCapture(s, cluster.Node(2), dir, copied)
	if got := second.await(map[int]int{2: 21, 3: 31, 4: 40}); got != 0 {
		t.Errorf("%d rows came from a second snapshot", got)
	}
	second.stop()
}
