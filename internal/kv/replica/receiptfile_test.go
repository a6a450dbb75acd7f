package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/net/transport/transporttest"
)

// The last process wrote a receipt, and died before its sync. The power fails before the next has opened its Host.
func TestAWitnessGoesOnlyByReceiptsThatAreDurable(t *testing.T) {
	fs, receipt := vfs.NewCrashableMem(), Receipt{shard: 2, entry: entryID{index: 7, term: 3}}
	last, _ := readReceiptFile(fs, "")
	last.put(receipt)
	file, err := last.open()
	if err == nil {
		_, err = file.WriteAt(last.slots, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	afterPowerCut := func() entryID {
		_, stored := readReceiptFile(fs.CrashClone(vfs.CrashCloneCfg{}), "")
		return stored[receipt.shard]
	}
	if afterPowerCut() == receipt.entry {
		t.Fatal("the receipt was durable from the start")
	}
	w := NewWitness(transporttest.NewNetwork(t).Start(1), fs, "", nil)
	if known, kept := w.latest[receipt.shard], afterPowerCut(); known != receipt.entry || kept != known {
		t.Errorf("the witness knows of %v and its disk of %v, want %v", known, kept, receipt.entry)
	}
}
