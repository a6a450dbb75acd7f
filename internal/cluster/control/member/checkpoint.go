package member

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/storage/disk"
)

// etcd's database file has no checksums, so one flipped bit could hide a record without a trace.
// A member therefore never starts from that file. It starts from a checkpoint, which is a copy of
// the database with a checksum of the whole, and replays the log from there. The log has checksums
// of its own. This file holds the checkpoints on disk, and checkpointer.go takes them.

const (
	// checkpointName holds the applied index, the origin and the checksum.
	checkpointName = "checkpoint-%016x-%s-%08x"
	// A local checkpoint is a copy of this member's database. A received one is a leader's snapshot,
	// which counts only once Raft has accepted it and has recorded that in the log.
	local, received = "here", "sent"
	// appliedName is a file with a recent applied index. A log that ends before that index has lost
	// its end, which etcd would take for a torn write. The file is not synced, so it may be behind.
	appliedName = "applied"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A checkpoint is a file with etcd's database as of one log entry. The zero value is the empty
// database before the first entry.
type checkpoint struct {
	path     string
	origin   string
	checksum uint32
	summary  // only the index is known until the file has been inspected
}

// copyDatabase writes a database to a temporary file in dir, and inspects it. The caller must
// commit or remove the file.
func copyDatabase(dir, origin string, source io.WriterTo) (c checkpoint, err error) {
	file, err := os.Create(filepath.Join(dir, origin+".tmp"))
	if err != nil {
		return c, err
	}
	hash := crc32.New(castagnoli)
	_, err = source.WriteTo(io.MultiWriter(file, hash))
	c = checkpoint{path: file.Name(), origin: origin, checksum: hash.Sum32()}
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		c.summary, err = inspectDatabase(c.path)
	}
	if err != nil {
		os.Remove(c.path)
	}
	return c, err
}

// commit durably gives a temporary file its name as a checkpoint.
func (c *checkpoint) commit() error {
	dir := filepath.Dir(c.path)
	path := filepath.Join(dir, fmt.Sprintf(checkpointName, c.applied.Index, c.origin, c.checksum))
	if err := os.Rename(c.path, path); err != nil {
		return err
	}
	c.path = path
	return syncDir(dir)
}

func syncDir(dir string) error { return disk.SyncDir(vfs.Default, dir) }

// SecureLog makes durable all that can be read of a stopped member's log: see disk.Rewrite. It must come
// before New. etcd syncs each file before it begins the next, so only the last needs it.
func SecureLog(dir string) error {
	const pageBytes = 4096
	paths, err := logFiles(dir)
	if len(paths) == 0 {
		return err
	}
	path := paths[len(paths)-1]
	var data []byte
	if err := disk.Confirm(func() (err error) { data, err = os.ReadFile(path); return err }); isDamage(err) {
		return nil // the member finds that too
	} else if err != nil {
		return err
	}
	// The file is allocated ahead, and its last record may end in zeros.
	used := min(len(bytes.TrimRight(data, "\x00"))+pageBytes, len(data))
	if err := disk.Rewrite(vfs.Default, path, data[:used], 0); err != nil {
		return fmt.Errorf("the disk has failed to sync %s: %w", path, err)
	}
	return nil
}

// isDamage reports whether an error that a reading keeps giving is the fault of the files, or of a sector under them.
func isDamage(err error) bool { return err != nil && !disk.MayPass(err) || disk.IsUnreadable(err) }

// unlessMissing passes on any error but that a file does not exist.
func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// logFiles returns the paths of a member's log, in order. etcd's own wal.Exist takes any error for no log.
func logFiles(dir string) ([]string, error) {
	paths, err := fileutil.ReadDir(datadir.ToWALDir(dir), fileutil.WithExt(".wal"))
	for i, name := range paths {
		paths[i] = filepath.Join(datadir.ToWALDir(dir), name)
	}
	return paths, unlessMissing(err)
}

// findCheckpoints returns the checkpoints in a directory, the newest first.
func findCheckpoints(dir string) (all []checkpoint, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range slices.Backward(entries) {
		c := checkpoint{path: filepath.Join(dir, entry.Name())}
		if _, err := fmt.Sscanf(entry.Name(), "checkpoint-%16x-%4s-%8x", &c.applied.Index, &c.origin, &c.checksum); err == nil {
			all = append(all, c)
		}
	}
	return all, unlessMissing(err)
}

// readStoppedMember verifies a stopped member's files, and fills in its status from them. It returns the
// checkpoint to start from, and the log after it.
func readStoppedMember(dir string, state *status) (c checkpoint, tail logTail, err error) {
	defer reportFailedCall(&err)
	// This finds the member's IDs and term even if its checkpoint is damaged.
	whole, err := readLog(dir, state)
	if err != nil {
		return c, tail, err
	}
	applied, unreadApplied := loadApplied(dir)
	checkpoints, unlisted := findCheckpoints(dir)
	if err := cmp.Or(unreadApplied, unlisted); err != nil {
		return c, tail, err
	}
	// A member that was killed in its first start has a log with no membership, from which etcd would never
	// found or join. It has acknowledged nothing, so its disk counts as empty.
	if whole.storedCommit == 0 {
		if applied > 0 || slices.ContainsFunc(checkpoints, func(c checkpoint) bool { return c.origin == local }) {
			return c, tail, errors.New("the member has applied entries, but its log is missing or empty")
		}
		state.Cluster, state.ID, state.Term, state.Log = 0, 0, 0, position{}
		return c, logTail{}, nil
	}
	end := max(state.Log.Index, whole.storedCommit, applied)
	if err := cmp.Or(checkRecordTypes(dir), checkLogEnd(dir)); err != nil {
		return c, tail, err
	}
	if c, err = newestCheckpoint(dir); err != nil {
		return c, tail, err
	}
	if tail, err = readLogFrom(dir, c.record(), state); err != nil {
		return c, tail, err
	}
	if state.Log.Index < end {
		return c, tail, fmt.Errorf("the checkpoint and the log end at entry %d, but the member had entry %d", state.Log.Index, end)
	}
	state.Membership = newMembership(c.applied.Index, c.members, state.ID, state.Address)
	return c, tail, nil
}

// checkLogEnd fails if a whole record follows the last one that etcd can read. The length before each
// record has no checksum, and etcd takes a damaged one for a torn write.
func checkLogEnd(dir string) error {
	const lengthBytes, sectorBytes = 8, 512
	names, err := logFiles(dir)
	if err != nil || len(names) == 0 {
		return err
	}
	file, err := os.Open(names[len(names)-1])
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	var checksum uint32 // each record's covers all the data before it too
	for record := new(walpb.Record); decoder.Decode(record) == nil; checksum = record.GetCrc() {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	if decoder.LastOffset()%lengthBytes != 0 { // a length also says how much padding aligns the next
		return fmt.Errorf("the length of the record before byte %d of %s is damaged", decoder.LastOffset(), file.Name())
	}
	rest, err := io.ReadAll(io.NewSectionReader(file, decoder.LastOffset(), math.MaxInt32))
	if err != nil || len(rest) < lengthBytes {
		return err
	}
	if binary.LittleEndian.Uint64(rest) == 0 && (decoder.LastOffset()+lengthBytes)%sectorBytes == 0 {
		return nil // a torn write may have stored the record's sector and not the length's
	}
	var record walpb.Record // its type, checksum and data
	err = proto.Unmarshal(leadingFields(rest[lengthBytes:], 3), &record)
	if err == nil && len(record.Data) > 0 && crc32.Update(checksum, castagnoli, record.Data) == record.GetCrc() {
		return fmt.Errorf("the length of the record at byte %d of %s is damaged", decoder.LastOffset(), file.Name())
	}
	return nil
}

// checkRecordTypes fails if a record of the log is not what its type says. The type has no checksum either,
// and those of an entry and of the metadata each differ from a hard state's in one bit.
func checkRecordTypes(dir string) error {
	names, err := logFiles(dir)
	for i := 0; i < len(names) && err == nil; i++ {
		err = checkRecordTypesIn(names[i])
	}
	return err
}

func checkRecordTypesIn(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record, position := new(walpb.Record), 0; decoder.Decode(record) == nil; position++ {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
		// Each file begins with a checksum and the metadata.
		if (position == 1) != (record.GetType() == wal.MetadataType) || !fitsType(record) {
			return fmt.Errorf("the type of the record before byte %d of %s is damaged", decoder.LastOffset(), name)
		}
	}
	return nil
}

// fitsType tells entries from hard states. The fields of the one are type, term, index and data,
// and those of the other term, vote and commit index.
func fitsType(record *walpb.Record) bool {
	var state raftpb.HardState
	isState := proto.Unmarshal(record.Data, &state) == nil && state.GetTerm() > 0 && len(state.ProtoReflect().GetUnknown()) == 0
	switch record.GetType() {
	case wal.StateType:
		return isState
	case wal.EntryType:
		return !isState // one without data has the type 0
	}
	return true
}

// leadingFields returns up to n whole fields from the start of a protocol buffer.
func leadingFields(encoded []byte, n int) []byte {
	end := 0
	for range n {
		_, _, length := protowire.ConsumeField(encoded[end:])
		end += max(length, 0)
	}
	return encoded[:end]
}

// newestCheckpoint returns the newest checkpoint that counts, once it has passed its checksum.
func newestCheckpoint(dir string) (c checkpoint, err error) {
	records, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	if err != nil {
		return c, err
	}
	all, err := findCheckpoints(dir)
	if err != nil {
		return c, err
	}
	for _, c := range all {
		isRecord := func(r *walpb.Snapshot) bool { return r.GetIndex() == c.applied.Index }
		if c.origin == received && !slices.ContainsFunc(records, isRecord) {
			continue
		}
		if err := c.copyTo(io.Discard); err != nil {
			return c, err
		}
		c.summary, err = inspectDatabase(c.path)
		return c, err
	}
	return checkpoint{}, nil
}

// copyTo writes the checkpoint's database to w, and fails if it does not match its checksum.
func (c checkpoint) copyTo(w io.Writer) error {
	file, err := os.Open(c.path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := crc32.New(castagnoli)
	if _, err := io.Copy(io.MultiWriter(w, hash), file); err != nil {
		return err
	}
	if hash.Sum32() != c.checksum {
		return fmt.Errorf("%s fails its checksum", c.path)
	}
	return nil
}

// record returns the snapshot record that makes etcd read its log from the checkpoint on.
func (c checkpoint) record() *walpb.Snapshot {
	members := new(raftpb.ConfState)
	for _, m := range c.members {
		if m.IsLearner {
			members.Learners = append(members.Learners, uint64(m.ID))
		} else {
			members.Voters = append(members.Voters, uint64(m.ID))
		}
	}
	return &walpb.Snapshot{Index: &c.applied.Index, Term: &c.applied.Term, ConfState: members}
}

// restore replaces a stopped member's database with the checkpoint, and has etcd replay the log from
// there to the given commit index at least. It may be interrupted and repeated.
func (c checkpoint) restore(dir string, commit uint64) error {
	if err := os.RemoveAll(datadir.ToSnapDir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(datadir.ToSnapDir(dir), fileutil.PrivateDirMode); err != nil {
		return err
	}
	if c.path != "" {
		database, err := os.OpenFile(datadir.ToBackendFileName(dir), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
		if err != nil {
			return err
		}
		if err := errors.Join(c.copyTo(database), database.Close()); err != nil {
			return err
		}
	}
	// etcd starts from the last snapshot record in its log, whatever index the earlier ones have.
	return appendToLog(dir, c.record(), func(h *raftpb.HardState) { h.Commit = new(max(h.GetCommit(), commit, c.applied.Index)) })
}

// removeBefore deletes the checkpoints and log files that a start from c does not need.
func (c checkpoint) removeBefore(dir string) error {
	all, err := findCheckpoints(dir)
	if err != nil {
		return err
	}
	for _, older := range all {
		if older.applied.Index < c.applied.Index {
			os.Remove(older.path)
		}
	}
	walDir := datadir.ToWALDir(dir)
	record, err := lastSnapshot(walDir) // a running member's log is read from there
	if err != nil {
		return err
	}
	names, err := fileutil.ReadDir(walDir, fileutil.WithExt(".wal"))
	for i := 1; i < len(names) && err == nil; i++ {
		var sequence, first uint64
		_, err = fmt.Sscanf(names[i], "%016x-%016x.wal", &sequence, &first)
		if err != nil || first >= min(c.applied.Index, record.GetIndex()) {
			break
		}
		// The directory is synced after each file, because etcd cannot read a log with a gap.
		err = cmp.Or(os.Remove(filepath.Join(walDir, names[i-1])), syncDir(walDir))
	}
	return err
}

// createApplied durably creates the file of the applied index.
func createApplied(dir string) error {
	if err := os.MkdirAll(dir, fileutil.PrivateDirMode); err != nil {
		return err
	}
	applied, err := loadApplied(dir)
	if err != nil {
		return err
	}
	return cmp.Or(writeApplied(dir, applied), syncDir(dir))
}

func writeApplied(dir string, index uint64) error {
	file, err := os.OpenFile(filepath.Join(dir, appliedName), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return err
	}
	encoded := binary.BigEndian.AppendUint64(nil, index)
	_, err = file.Write(binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli)))
	return errors.Join(err, file.Close())
}

// loadApplied returns the recorded applied index, or 0 if there is none or it is damaged.
func loadApplied(dir string) (uint64, error) {
	encoded, err := os.ReadFile(filepath.Join(dir, appliedName))
	if len(encoded) != 12 || crc32.Checksum(encoded[:8], castagnoli) != binary.BigEndian.Uint32(encoded[8:]) {
		return 0, unlessMissing(err)
	}
	return binary.BigEndian.Uint64(encoded), nil
}
