package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	bolt "go.etcd.io/bbolt"

	"ledgerline/internal/tools/testcluster"
)

// Whether the damage would show depends on which etcd members start from their own disks, so the test
// tries each node as the victim.
func TestOneFlippedBitHidesNoTable(t *testing.T) {
	t.Parallel()
	for victim := 1; victim <= 3; victim++ {
		t.Run(fmt.Sprint("victim", victim), func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Nodes: 3})
			conn := c.Node(1).Connect()
			for i := range 60 {
				must(t, conn.Try(fmt.Sprintf("CREATE TABLE tab%02d (id bigint PRIMARY KEY)", i)))
				must(t, conn.Try(fmt.Sprintf("INSERT INTO tab%02d VALUES (1)", i)))
			}
			for _, n := range c.Nodes {
				n.Kill()
			}
			table := hideTable(t, filepath.Join(c.Nodes[victim-1].Dir, "etcd", "member", "snap", "db"))
			read := func(when string) {
				for _, n := range c.Nodes {
					n.AwaitReady()
					if err := n.Connect().Try("SELECT * FROM " + table); err != nil {
						t.Errorf("%s, node %d answers: %v", when, n.ID, err)
					}
				}
			}
			for _, n := range c.Nodes {
				n.Start()
			}
			read("after the restart")
			for _, n := range c.Nodes {
				n.Stop()
				n.Start()
				n.AwaitReady()
			}
			read("after a rolling restart")
		})
	}
}

// hideTable lays an etcd database out so that the last record of a leaf page describes a table, and lowers the
// page's count of records by flipping one bit. It returns the table's name.
func hideTable(t *testing.T, path string) string {
	for percent := 100; percent >= 10; percent-- {
		repack(t, path, float64(percent)/100)
		if table := hideLastRecord(t, path); table != "" {
			return table
		}
	}
	t.Fatal("in no layout does a leaf page end in a table's record")
	return ""
}

// repack writes a database again with the same records, and with its pages so full. That moves their ends.
func repack(t *testing.T, path string, fill float64) {
	from, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	must(t, err)
	to, err := bolt.Open(path+".repacked", 0o600, &bolt.Options{NoSync: true})
	must(t, err)
	must(t, from.View(func(old *bolt.Tx) error {
		return to.Update(func(tx *bolt.Tx) error {
			return old.ForEach(func(name []byte, records *bolt.Bucket) error {
				bucket, err := tx.CreateBucket(name)
				if err != nil {
					return err
				}
				bucket.FillPercent = fill
				return records.ForEach(bucket.Put)
			})
		})
	}))
	must(t, errors.Join(from.Close(), to.Close(), os.Rename(path+".repacked", path)))
}

// hideLastRecord flips that bit, and returns the table's name, or "" if no page is fit for it.
func hideLastRecord(t *testing.T, path string) string {
	const countOffset, flagsOffset, leafFlag, elementBytes = 10, 8, 2, 16 // a page's header is as long as an element
	file, err := os.ReadFile(path)
	must(t, err)
	order, descriptor := binary.LittleEndian, regexp.MustCompile(`(?s)catalog/tables/.*"Name":"(tab[0-4]\d)"`)
	for id := range len(file) / os.Getpagesize() {
		page := file[id*os.Getpagesize():]
		count := int(order.Uint16(page[countOffset:]))
		if order.Uint64(page) != uint64(id) || page[flagsOffset] != leafFlag || count%2 == 0 || count == 1 {
			continue
		}
		last := page[elementBytes*count:] // its flags, position, key length and value length
		record := last[order.Uint32(last[4:]):][:order.Uint32(last[8:])+order.Uint32(last[12:])]
		match := descriptor.FindSubmatch(record)
		if match == nil || bytes.Count(file, record) > 1 { // a second copy means that this page may be free
			continue
		}
		page[countOffset] ^= 1
		must(t, os.WriteFile(path, file, 0))
		db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, PreLoadFreelist: true})
		must(t, err)
		defer db.Close()
		must(t, db.View(func(tx *bolt.Tx) error {
			t.Logf("hid %s in page %d; bbolt's consistency check finds: %v", match[1], id, <-tx.Check())
			return nil
		}))
		return string(match[1])
	}
	return ""
}
