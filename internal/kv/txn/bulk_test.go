package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base"
)

// The larger commits are ingested as SSTs. A crash keeps those files, but loses the
// record that their log entries were applied.
func TestLargeCommitsSurviveTheLossOfEveryNode(t *testing.T) {
	for name, width := range map[string]int{"merged": 100, "filed": 20_000} {
		t.Run(name, func(t *testing.T) {
			const count = 60
			c := start(t)
			row := func(i int) Key { return key(0, fmt.Sprint(i)) }
			value := func(round int) string { return strings.Repeat(fmt.Sprint(round), width) }
			var times [2]base.Timestamp
			for round := range times {
				writes := []Write{put(key(1, "elsewhere"), "x")}
				for i := range count {
					if round == 1 && i%10 == 0 {
						writes = append(writes, Write{Key: row(i), Op: Delete})
					} else {
						writes = append(writes, put(row(i), value(round)))
					}
				}
				times[round] = must(c.commit(2, writes...))
			}
			verify := func() {
				for i := range count {
					last := value(1)
					if i%10 == 0 {
						last = ""
					}
					if must(c.readAt(3, times[0], row(i))) != value(0) || must(c.readAt(3, times[1], row(i))) != last {
						t.Fatalf("row %d is wrong", i)
					}
				}
			}
			verify()
			if filed := c.Node(1).Store.Metrics().Ingest.Count > 0; filed != (name == "filed") {
				t.Errorf("files were ingested: %v", filed)
			}
			for id := range base.NodeID(nodes) {
				c.Stop(id + 1)
			}
			for id := range base.NodeID(nodes) {
				c.Start(id + 1)
			}
			verify()
		})
	}
}
