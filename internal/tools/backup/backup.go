package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
)

const (
	// DefaultResumeFor is short, because old versions of rows pile up while a snapshot is retained.
	DefaultResumeFor = time.Hour
	minResumeFor     = 10 * time.Second

	// A table is copied shard by shard if that makes no more than maxSmallParts files in all, or if it
	// has minShardBytes on an average shard. Otherwise it is one file.
	maxSmallParts = 1000
	minShardBytes = 1 << 20

	backupStreamsPerNode = 2
	releaseTimeout       = 10 * time.Second
)

// A backup is one run of the command, which may continue an earlier one.
type backup struct {
	*cluster
	*manifest
	leaders []admin.Shard

	mu         sync.Mutex // guards journal and partsDone
	journal    *os.File
	partsDone  int64
	rowsCopied atomic.Int64
}

// Backup takes a backup into a directory that is empty, or finishes one there that was interrupted.
func Backup(ctx context.Context, options Options) (Summary, error) {
	if options.ResumeFor < minResumeFor {
		return Summary{}, fmt.Errorf("--resume-for must be at least %v", minResumeFor)
	}
	lock, earlier, err := claim(options.Dir)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	c, status, err := open(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	b := &backup{cluster: c, manifest: earlier, leaders: status.Shards}
	if earlier == nil {
		err = b.plan(ctx)
	} else if earlier.Cluster != c.id {
		err = fmt.Errorf("%s holds an unfinished backup of another cluster", c.Dir)
	} else {
		err = b.retain(ctx, b.ResumeFor)
	}
	if err == nil {
		err = b.copyParts(ctx)
	}
	if hasCode(err, pgerr.SnapshotTooOld) || hasCode(err, pgerr.UndefinedTable) || hasCode(err, pgerr.NotInPrerequisiteState) || errors.Is(err, errAltered) {
		b.release(ctx)
		return Summary{}, fmt.Errorf("this backup cannot be finished, as its snapshot has expired or a table has been dropped, truncated or altered; empty %s and begin again: %w", c.Dir, err)
	}
	if err != nil {
		return Summary{}, err
	}
	if err := writeManifest(c.Dir, manifestFile, b.manifest); err != nil {
		return Summary{}, err
	}
	b.release(ctx)
	return b.summary(), errors.Join(os.Remove(filepath.Join(c.Dir, progressFile)), os.Remove(filepath.Join(c.Dir, planFile)))
}

// claim locks the directory, and returns the plan of the backup that was begun in it, if any.
func claim(dir string) (lock *os.File, plan *manifest, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	if lock, err = os.Open(dir); err != nil {
		return nil, nil, err
	}
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK {
		lock.Close()
		return nil, nil, fmt.Errorf("another backup is writing to %s", dir)
	}
	names, err := lock.Readdirnames(0)
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || name == planFile+".partial" })
	switch {
	case err != nil || len(names) == 0:
	case slices.Contains(names, manifestFile):
		err = fmt.Errorf("%s holds a finished backup; give a new directory", dir)
	case slices.Contains(names, planFile):
		plan, err = readManifest(dir, planFile)
	default:
		err = fmt.Errorf("%s is not empty: it has %q", dir, names[0])
	}
	if err != nil {
		lock.Close()
	}
	return lock, plan, err
}

// plan takes the snapshot, and decides which files there will be.
func (b *backup) plan(ctx context.Context) error {
	m := &manifest{Format: format, Cluster: b.id, Shards: len(b.leaders)}
	sizes := map[string]int64{}
	err := b.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		indexes, err := collect[struct {
			Table string
			Bytes int64
		}](ctx, conn, "SELECT table_name, max(bytes) FROM ledgerline.indexes GROUP BY 1")
		for _, index := range indexes {
			sizes[index.Table] = index.Bytes
		}
		return err
	})
	if err == nil {
		err = b.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error { return b.takeSnapshot(ctx, conn, m) })
	}
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Clone(m.Definitions), func(d definition) bool { return d.Kind != "table" })
	for i, table := range tables {
		if len(tables)*m.Shards > maxSmallParts && sizes[table.Name] < int64(m.Shards)*minShardBytes {
			m.Parts = append(m.Parts, part{File: fmt.Sprintf("%d.zst", i), Table: table.Name, Shard: wholeTable})
			continue
		}
		for shard := range m.Shards {
			m.Parts = append(m.Parts, part{File: fmt.Sprintf("%d-%d.zst", i, shard), Table: table.Name, Shard: shard})
		}
	}
	b.manifest = m
	return writeManifest(b.Dir, planFile, m)
}

// takeSnapshot reads the schema in the transaction's first statement, which has its schema and its
// snapshot from the same moment.
func (b *backup) takeSnapshot(ctx context.Context, conn *pgx.Conn, m *manifest) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) (err error) {
		if m.Definitions, err = collect[definition](ctx, conn, "SELECT kind, name, statement, has_primary_key, ledgerline.layout(name) FROM ledgerline.definitions"); err != nil {
			return err
		}
		m.TakenAt = time.Now().UTC()
		const retain = "SELECT ledgerline.snapshot(), ledgerline.retain_snapshot(ledgerline.snapshot(), $1)"
		return conn.QueryRow(ctx, retain, int(b.ResumeFor.Seconds())).Scan(&m.Snapshot, nil)
	})
}

func (b *backup) retain(ctx context.Context, duration time.Duration) error {
	return b.exec(ctx, fmt.Sprintf("SELECT ledgerline.retain_snapshot(%d, %d)", b.Snapshot, int(duration.Seconds())))
}

// release may fail, as the retention ends by itself.
func (b *backup) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	if b.manifest != nil {
		_ = b.retain(ctx, 0)
	}
}

func (b *backup) copyParts(ctx context.Context) (err error) {
	if err := b.adoptFinishedParts(); err != nil {
		return err
	}
	if b.journal, err = os.OpenFile(filepath.Join(b.Dir, progressFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NOFOLLOW, 0o600); err != nil {
		return err
	}
	defer b.journal.Close()
	defer async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, min(b.ResumeFor/4, time.Minute)) {
			_ = b.retain(ctx, b.ResumeFor) // if the snapshot is lost, the copies fail and say so
		}
	})()
	defer report(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.board.Show("backup", b.partsDone, int64(len(b.Parts)), fmt.Sprintf("%d of %d files, %s rows", b.partsDone, len(b.Parts), humanize.Comma(b.rowsCopied.Load())))
	})()
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(b.streams(backupStreamsPerNode))
	for _, p := range b.remaining() {
		copies.Go(func() error { return b.copyPart(ctx, p) })
	}
	return copies.Wait()
}

// adoptFinishedParts takes over the files of an earlier run that are still intact.
func (b *backup) adoptFinishedParts() error {
	text, err := os.ReadFile(filepath.Join(b.Dir, progressFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	finished := map[string]part{}
	for line := range bytes.Lines(text) {
		var p part
		if json.Unmarshal(line, &p) == nil {
			finished[p.File] = p
		}
	}
	for i, planned := range b.Parts {
		if p, ok := finished[planned.File]; ok && p.check(b.Dir) == nil {
			b.Parts[i].contents = p.contents
			b.partsDone++
			b.rowsCopied.Add(p.Rows)
		}
	}
	return nil
}

// remaining returns the parts that are still to do, in an order that takes turns among their nodes.
func (b *backup) remaining() (parts []*part) {
	turn, turns := map[*part]int{}, map[int64]int{}
	for i := range b.Parts {
		if p := &b.Parts[i]; p.SHA256 == "" {
			parts, turn[p] = append(parts, p), turns[b.leaderOf(p)]
			turns[b.leaderOf(p)]++
		}
	}
	slices.SortStableFunc(parts, func(p, q *part) int { return cmp.Compare(turn[p], turn[q]) })
	return parts
}

// leaderOf returns the node that has a part's rows at hand, or 0. That node also paces the copy by its own traffic.
func (b *backup) leaderOf(p *part) int64 {
	if p.Shard == wholeTable || p.Shard >= len(b.leaders) {
		return 0
	}
	return b.leaders[p.Shard].Leader
}

func (b *backup) copyPart(ctx context.Context, p *part) error {
	var written contents
	err := b.do(ctx, b.leaderOf(p), func(ctx context.Context, conn *pgx.Conn) error {
		return writeFile(b.Dir, p.File, func(file io.Writer) (err error) {
			written, err = b.copyRows(ctx, conn, p, file)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("copying %q: %w", p.Table, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	p.contents = written
	b.partsDone++
	line, _ := json.Marshal(p)
	// The line needs no sync: if it is lost, the part is copied again. The first newline ends any torn line.
	_, err = fmt.Fprintf(b.journal, "\n%s\n", line)
	return err
}

func (b *backup) copyRows(ctx context.Context, conn *pgx.Conn, p *part, file io.Writer) (contents, error) {
	settings := []string{
		"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", fmt.Sprintf("SET TRANSACTION SNAPSHOT '%d'", b.Snapshot),
		fmt.Sprintf("SET LOCAL ledgerline.copy_paced = %t", !b.FullPace),
	}
	if p.Shard != wholeTable {
		settings = append(settings, fmt.Sprintf("SET LOCAL ledgerline.copy_shard = '%d/%d'", p.Shard, b.manifest.Shards))
	}
	if _, err := conn.Exec(ctx, strings.Join(settings, "; ")); err != nil {
		return contents{}, err
	}
	hash := sha256.New()
	compressed := &meter{Writer: io.MultiWriter(file, hash)}
	compressor, err := zstd.NewWriter(compressed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
	if err != nil {
		return contents{}, err
	}
	rows := &meter{Writer: compressor, total: &b.rowsCopied}
	tag, err := conn.PgConn().CopyTo(ctx, rows, "COPY "+quoted(p.Table)+" TO STDOUT")
	if err == nil {
		_, err = conn.Exec(ctx, "COMMIT")
	}
	if err == nil {
		err = b.checkLayout(ctx, conn, p.Table)
	}
	if err := errors.Join(err, compressor.Close()); err != nil {
		b.rowsCopied.Add(-rows.lines)
		return contents{}, err
	}
	return contents{Rows: tag.RowsAffected(), Bytes: compressed.bytes, SHA256: fmt.Sprintf("%x", hash.Sum(nil))}, nil
}

var errAltered = errors.New("its columns have changed since the snapshot")

// checkLayout fails if a COPY that has just ended may have given other columns than the table's definition has.
func (b *backup) checkLayout(ctx context.Context, conn *pgx.Conn, table string) error {
	var layout string
	err := conn.QueryRow(ctx, "SELECT ledgerline.layout($1)", table).Scan(&layout)
	changed := func(d definition) bool {
		return d.Kind == "table" && d.Name == table && d.Layout != "" && d.Layout != layout
	}
	if err == nil && slices.ContainsFunc(b.Definitions, changed) {
		return permanent{errAltered}
	}
	return err
}

// A meter counts the bytes that pass it and, if it has a total to add them to, the lines.
type meter struct {
	io.Writer
	bytes, lines int64
	total        *atomic.Int64
}

func (m *meter) Write(data []byte) (int, error) {
	m.bytes += int64(len(data))
	if m.total != nil {
		lines := int64(bytes.Count(data, []byte{'\n'}))
		m.lines += lines
		m.total.Add(lines)
	}
	return m.Writer.Write(data)
}
