package txn

import (
	"testing"
)

// A block has queued for a row, and its COMMIT is held in its round of the time quorum. The row's next writer does not
// wait for that, but commits only after the block, or without it.
func TestARowIsHandedOnAtCommit(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{"the block commits": "1111", "its gateway dies": "1101"} {
		t.Run(name, func(t *testing.T) {
			c := stallCommit(t)
			gateway := c.cluster.Node(3)
			block := gateway.Connect()
			block.Do("begin")
			block.Do("update t set n = n + 10 where id = $1", c.hot)
			c.held.Release()
			if err := <-c.done; err != nil {
				t.Fatal(err)
			}
			round := gateway.Point("clock.round")
			round.Hold()
			committed := block.Go("commit")
			next := c.follow(1000)
			if len(committed) > 0 {
				t.Fatalf("the block has ended without a round: %v", <-committed)
			}
			followed := next.Go("commit")
			if name == "its gateway dies" {
				gateway.Kill()
				<-committed
			} else {
				round.Release()
				if err := <-committed; err != nil {
					t.Fatal(err)
				}
			}
			if err := <-followed; err != nil {
				t.Fatal(err)
			}
			for _, scan := range []string{"on", "off"} {
				next.Do("set enable_seqscan = " + scan)
				if got := next.Text("select n from t where n >= 100"); got != want {
					t.Errorf("with enable_seqscan %s the row is %s, want %s", scan, got, want)
				}
			}
		})
	}
}
