package disk

import (
	"testing"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/testcluster"
)

const touch = "UPDATE orders SET note = 'touched' WHERE id <= 40"

func TestOthersCarryOnWithoutAFullOrHungDisk(t *testing.T) {
	for _, fault := range []string{"disk.full", "disk.hung"} {
		t.Run(fault, func(t *testing.T) {
			c := startLoaded(t, 3)
			load, sick := startTraffic(t, c.Nodes...), c.Node(1)
			awaitLeading(t, sick, true)
			sick.SetFault(fault, true)
			awaitLeading(t, sick, false)
			load.AwaitWrites(200)
			sick.SetFault(fault, false)
			awaitLeading(t, sick, true)
			load.Stop(sick.Connect())
		})
	}
}

func TestWithoutAMajorityThatHasRoomWritesAreRefused(t *testing.T) {
	c := startLoaded(t, 3)
	conn := c.Node(1).Connect()
	for _, full := range [][]*testcluster.Node{c.Nodes[1:], c.Nodes} {
		conn.Do(touch)
		for _, n := range full {
			n.SetFault("disk.full", true)
		}
		// A write that came before the news would wait for the space.
		awaitCode(t, conn, pgerr.DiskFull, "SELECT count(*) FROM orders")
		conn.Fails(pgerr.DiskFull, "INSERT INTO orders VALUES (0, 0, 0, 'refused')")
		conn.Fails(pgerr.DiskFull, "UPDATE orders SET note = 'refused' WHERE id = 1")
		for _, n := range full {
			n.SetFault("disk.full", false)
		}
		awaitCode(t, conn, "", touch)
		if n := conn.Int("SELECT count(*) FROM orders WHERE note = 'refused'"); n != 0 {
			t.Fatalf("%d refused writes were made", n)
		}
	}
}
