//go:build simulation

package main

import (
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/torture/history"
)

// A node's files are real ones, best kept on a tmpfs, because etcd maps its database into memory.
// What is simulated is their durability. Before each write the simulator saves what it will
// overwrite, a sync takes simulated time and discards what was saved before it began, and a power
// cut puts some of the rest back. Making, renaming, truncating and removing a file are durable at once.
//
// A process may also die of a failed sync. As on Linux, what it had not synced then stays readable, but no
// sync saves it unless it is written again, and the next power cut takes it.

const (
	sectorBytes = 512
	// writeBackAge is when the kernel has written data back without being asked.
	writeBackAge = 30 * time.Second
	// slowSync and hungPoll do for etcd's files what package disk does for the others.
	slowSync, hungPoll = 200 * time.Millisecond, 10 * time.Millisecond
)

// openFiles holds the nodes' files, by their descriptors. It is no map, because a finalizer may
// close a file in the middle of anyone's turn.
var openFiles [1 << 16]*openFile

type openFile struct {
	process    *process
	inode      uint64
	ofEtcd     bool
	ofReceipts bool
}

// An inode is a file that has unsynced or unsaved writes.
type inode struct {
	number     uint64
	descriptor int // the simulator's own
	writes     []unsyncedWrite
	unsaved    map[int64][]byte // by offset, what the disk holds of each sector whose sync has failed
}

type unsyncedWrite struct {
	at            time.Time
	offset, bytes int64
	oldSize       int64
	oldData       []byte // as much of the range as lay within the file
}

// An unlockedFS takes no locks for Pebble, which lists them in a variable that outlives a simulated
// process. The node's own lock on its directory still holds.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// fileHooks is what the overlay of package os calls. It ignores the checker's files.
type fileHooks struct{}

func (fileHooks) Opened(descriptor int, name string) {
	if p := current(); p != nil && p.child != nil {
		openFiles[descriptor] = &openFile{
			process: p, inode: stat(descriptor).Ino,
			ofEtcd: strings.Contains(name, "/"+control.EtcdDir+"/"), ofReceipts: strings.HasSuffix(name, "/RECEIPTS"),
		}
	}
}

func (fileHooks) Closing(descriptor int) { openFiles[descriptor] = nil }

func (fileHooks) Writing(descriptor int, offset int64, bytes int) error {
	file := openFiles[descriptor]
	if file == nil {
		return nil
	}
	p, size := file.process, stat(descriptor).Size
	if offset < 0 {
		offset = must(syscall.Seek(descriptor, 0, io.SeekCurrent))
	}
	if offset+int64(bytes) > size && fault.On("disk.full") {
		return syscall.ENOSPC
	}
	dirty := p.host.unsyncedFile(file.inode)
	if dirty == nil {
		p.host.writeBack()
		dirty = &inode{number: file.inode, descriptor: must(syscall.Open(fmt.Sprint("/proc/self/fd/", descriptor), syscall.O_RDWR, 0))}
		p.host.unsynced = append(p.host.unsynced, dirty)
	}
	old := make([]byte, max(0, min(int64(bytes), size-offset)))
	if len(old) > 0 {
		must(syscall.Pread(dirty.descriptor, old, offset))
	}
	for sector := range sectors(offset, int64(bytes)) {
		delete(dirty.unsaved, sector)
	}
	dirty.writes = append(dirty.writes, unsyncedWrite{time.Now(), offset, int64(bytes), size, old})
	return nil
}

// syncFile takes the place of fsync and fdatasync.
func syncFile(descriptor int) {
	p := current()
	file, began := openFiles[descriptor], time.Now()
	if file == nil {
		return
	}
	time.Sleep(upTo(p.host.world.sync))
	if file.ofEtcd && fault.On("disk.slow") {
		time.Sleep(rand.N(slowSync))
	}
	for file.ofEtcd && fault.On("disk.hung") {
		time.Sleep(hungPoll)
	}
	if file.ofReceipts {
		p.host.recordReceiptSync(began)
	}
	if dirty := p.host.unsyncedFile(file.inode); dirty != nil {
		dirty.writes = slices.DeleteFunc(dirty.writes, func(w unsyncedWrite) bool { return !w.at.After(began) })
	}
}

// recordReceiptSync records a sync that has just ended. What is left of a statement that waited for it is the round
// trip of the commit wait, and the answer.
func (h *host) recordReceiptSync(began time.Time) {
	r := h.world.recorder
	r.History().ReceiptSyncs = append(r.History().ReceiptSyncs, &history.ReceiptSync{
		Span: history.Span{Call: r.At(began), Return: r.Now()}, Node: h.id, AnswerBy: r.Now() + 3*h.world.delay + turns,
	})
}

func (h *host) unsyncedFile(number uint64) *inode {
	if i := slices.IndexFunc(h.unsynced, func(n *inode) bool { return n.number == number }); i >= 0 {
		return h.unsynced[i]
	}
	return nil
}

// writeBack forgets the files that have no recent unsynced write.
func (h *host) writeBack() {
	h.unsynced = slices.DeleteFunc(h.unsynced, func(n *inode) bool {
		clean := len(n.unsaved) == 0 && (len(n.writes) == 0 || time.Since(n.writes[len(n.writes)-1].at) > writeBackAge)
		if clean {
			syscall.Close(n.descriptor)
		}
		return clean
	})
}

// loseUnsynced is a power cut. Each file keeps some of its unsynced writes, from the oldest on, and
// the next of them is torn at a sector.
func (h *host) loseUnsynced() {
	for _, dirty := range h.unsynced {
		kept := rand.N(len(dirty.writes)+1) * rand.N(2)
		for i := len(dirty.writes) - 1; i >= kept; i-- {
			w := dirty.writes[i]
			from := w.offset
			if i == kept {
				from = max(from, (w.offset+rand.N(w.bytes+1))/sectorBytes*sectorBytes)
			}
			dirty.undo(w, from)
		}
		size := stat(dirty.descriptor).Size
		for sector, onDisk := range dirty.unsaved {
			if sector < size {
				must(syscall.Pwrite(dirty.descriptor, onDisk[:min(sectorBytes, size-sector)], sector))
			}
		}
		syscall.Close(dirty.descriptor)
	}
	h.unsynced = nil
}

// failSyncs marks every recent unsynced write as clean, without saving it.
func (h *host) failSyncs() {
	h.writeBack()
	for _, dirty := range h.unsynced {
		if dirty.unsaved == nil {
			dirty.unsaved = map[int64][]byte{}
		}
		for _, w := range slices.Backward(dirty.writes) {
			old := append(w.oldData, make([]byte, w.bytes-int64(len(w.oldData)))...)
			for sector := range sectors(w.offset, w.bytes) {
				if dirty.unsaved[sector] == nil {
					dirty.unsaved[sector] = make([]byte, sectorBytes)
					must(syscall.Pread(dirty.descriptor, dirty.unsaved[sector], sector))
				}
				from := max(sector, w.offset)
				copy(dirty.unsaved[sector][from-sector:], old[from-w.offset:])
			}
		}
		dirty.writes = nil
	}
}

// sectors yields the offset of each sector that a write touches.
func sectors(offset, bytes int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for sector := offset / sectorBytes * sectorBytes; bytes > 0 && sector < offset+bytes && yield(sector); sector += sectorBytes {
		}
	}
}

// undo takes back the part of a write that begins at an offset.
func (n *inode) undo(w unsyncedWrite, from int64) {
	if skipped := from - w.offset; skipped < int64(len(w.oldData)) {
		must(syscall.Pwrite(n.descriptor, w.oldData[skipped:], from))
	}
	if w.offset+w.bytes > w.oldSize {
		must(0, syscall.Ftruncate(n.descriptor, max(w.oldSize, from)))
	}
}

// closeFiles releases a dead process's files and their locks. Its descriptors stay taken, since the
// garbage collector may yet close them.
func (p *process) closeFiles() {
	null := must(syscall.Open("/dev/null", syscall.O_RDONLY, 0))
	defer syscall.Close(null)
	for descriptor, file := range &openFiles {
		if file == nil || file.process != p {
			continue
		}
		openFiles[descriptor] = nil
		must(0, syscall.Flock(descriptor, syscall.LOCK_UN)) // a mapping of the file would keep the lock
		must(0, syscall.Dup3(null, descriptor, 0))
	}
}

func stat(descriptor int) (s syscall.Stat_t) {
	must(0, syscall.Fstat(descriptor, &s))
	return s
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
