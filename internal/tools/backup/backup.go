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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/backup/place"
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
	// progressInterval is how much work a killed backup may have to do again.
	progressInterval = time.Second
)

// A backup is one run of the command, which may continue an earlier one.
type backup struct {
	*cluster
	*manifest
	files place.Place

	mu         sync.Mutex // guards the parts' files and contents, and partsDone
	partsDone  int64
	rowsCopied atomic.Int64
}

// Backup takes a backup into a directory that is empty, or finishes one there that was interrupted. An incremental
// one may also follow others. The summary begins at the last full backup that was there.
func Backup(ctx context.Context, options Options) (Summary, error) {
	if options.ResumeFor < minResumeFor {
		return Summary{}, fmt.Errorf("--resume-for must be at least %v", minResumeFor)
	}
	if options.FullEvery < 0 || options.FullEvery > 0 && !options.Incremental {
		return Summary{}, errors.New("--full-every needs --incremental, and a time that is positive")
	}
	files, err := place.Parse(options.Dir)
	if err != nil {
		return Summary{}, err
	}
	release, err := files.Claim()
	if err != nil {
		return Summary{}, err
	}
	defer release()
	listed, err := list(ctx, files)
	if err != nil {
		return Summary{}, err
	}
	links, err := listed.read(ctx, fromLastFull)
	if err == nil && len(links) == 0 {
		_, err = readPlan(ctx, files, false) // so that a wrong place is refused without a cluster too
	}
	if err != nil {
		return Summary{}, err
	}
	if len(links) > 0 && !options.Incremental {
		return Summary{}, fmt.Errorf("%s holds a finished backup; give a new directory, or --incremental", files)
	}
	c, err := open(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	if options.Incremental {
		links, err = c.extend(ctx, listed, links)
	} else {
		links = chain{{}}
		links[0].manifest, err = c.takeFull(ctx, files, false, func(*manifest) error { return nil })
	}
	if err != nil {
		return Summary{}, err
	}
	links, _ = links.usable()
	return links.summary(), nil
}

// takeFull copies all rows. It then calls copied, while their snapshot is still retained.
func (c *cluster) takeFull(ctx context.Context, files place.Place, later bool, copied func(*manifest) error) (*manifest, error) {
	earlier, err := readPlan(ctx, files, later)
	if err != nil {
		return nil, err
	}
	b := &backup{cluster: c, manifest: earlier, files: files}
	if earlier == nil {
		err = b.plan(ctx)
	} else if earlier.Cluster != c.id {
		err = fmt.Errorf("%s holds an unfinished backup of another cluster", c.Dir)
	} else {
		err = b.resume(ctx)
	}
	if err == nil {
		err = b.copyParts(ctx)
	}
	if err == nil {
		err = copied(b.manifest)
	}
	if isSpoiled(err) {
		return nil, b.giveUp(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	if err := finishLink(ctx, files, b.manifest); err != nil {
		return nil, err
	}
	b.release(ctx)
	// The backup is whole without this, and a bucket may forbid deletions.
	_, _ = files.Remove(ctx, progressFile), files.Remove(ctx, planFile)
	return b.manifest, nil
}

// leaveRecord comes before a manifest or a plan is written. A copy of a lone node has the cluster's id too, but not this record.
func (c *cluster) leaveRecord(ctx context.Context, m *manifest) error {
	err := c.scan(ctx, fmt.Sprintf("SELECT ledgerline.mark_backup(%d)", m.Snapshot), &m.Marked)
	if inClass(err, badName) || hasCode(err, pgerr.FeatureNotSupported) { // the node is yet to be upgraded
		return nil
	}
	return err
}

func (c *cluster) hasRecordOf(ctx context.Context, m *manifest) (has bool, err error) {
	err = c.scan(ctx, fmt.Sprintf("SELECT ledgerline.has_backup(%d)", m.Snapshot), &has)
	return has, err
}

// mainDatabase is the only one from which the whole cluster can be read.
const mainDatabase = "ledgerline"

// resume fails unless the cluster still has the snapshot of an earlier run.
func (b *backup) resume(ctx context.Context) error {
	var database string // elsewhere the plan's names would mean other tables
	if err := b.scan(ctx, "SELECT pg_catalog.current_database()", &database); err != nil {
		return err
	} else if database != mainDatabase {
		return fmt.Errorf("a backup is of the whole cluster: connect to database %q", mainDatabase)
	}
	if err := b.retain(ctx, b.ResumeFor); err != nil || !b.Marked {
		return err
	}
	if own, err := b.hasRecordOf(ctx, b.manifest); err != nil || own {
		return err
	}
	b.release(ctx)
	return fmt.Errorf("%s holds an unfinished backup of which this cluster has no record, as if it were of a copy; remove %s and begin again", b.Dir, b.files.Path("*"))
}

// readPlan returns the plan of the backup that was begun in a place, or nil if that is empty.
// The place of a later link may also have what is left of one without a manifest, which is then overwritten.
func readPlan(ctx context.Context, files place.Place, later bool) (*manifest, error) {
	names, err := files.List(ctx)
	slices.Sort(names)
	switch {
	case err != nil || len(names) == 0:
		return nil, err
	case slices.Contains(names, planFile):
		return readManifest(ctx, files, planFile)
	case later && slices.Contains(names, progressFile): // whose parts would be taken for those of the new snapshot
		return nil, fmt.Errorf("%s is left of a backup that has neither a plan nor a manifest; remove that file", files.Path(progressFile))
	case later:
		return nil, nil
	default:
		return nil, fmt.Errorf("%s is not empty: it has %q", files, names[0])
	}
}

// plan takes the snapshot, and decides which files there will be.
func (b *backup) plan(ctx context.Context) error {
	m := &manifest{Format: format, Cluster: b.id, Shards: len(b.leaders)}
	sizes := map[string]int64{}
	err := b.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		indexes, err := collect[struct {
			Table string
			Bytes int64
		}](ctx, conn, "SELECT table_name, pg_catalog.max(bytes) FROM ledgerline.indexes GROUP BY 1")
		for _, index := range indexes {
			sizes[index.Table] = index.Bytes
		}
		return err
	})
	if err == nil {
		err = b.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error { return b.takeSnapshot(ctx, conn, m, b.ResumeFor) })
	}
	if err != nil {
		return err
	}
	if err := b.leaveRecord(ctx, m); err != nil {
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
	if err := writeManifest(ctx, b.files, planFile, m); err != nil {
		return err
	}
	if place.Overwrites(ctx, b.files, planFile, m.seal()) {
		fmt.Fprintln(b.Progress, "This storage does not honour If-None-Match, so two backups to it at once would spoil each other. Run one at a time.")
	}
	return nil
}

const listDefinitions = "SELECT kind, name, statement, has_primary_key, ledgerline.layout(name), %s FROM ledgerline.definitions"

// takeSnapshot reads the schema in the transaction's first statement, which has its schema and its
// snapshot from the same moment.
func (c *cluster) takeSnapshot(ctx context.Context, conn *pgx.Conn, m *manifest, retainFor time.Duration) error {
	shape := "ledgerline.shape(name)"
	if _, err := conn.Exec(ctx, "SELECT ledgerline.shape('t')"); inClass(err, badName) || hasCode(err, pgerr.FeatureNotSupported) {
		shape = "''" // the node is yet to be upgraded
	} else if err != nil {
		return err
	} else if err := conn.QueryRow(ctx, "SELECT ledgerline.losses()").Scan(&m.Losses); err != nil {
		return err
	}
	const isRecorded = "SELECT coalesce(pg_catalog.max(cluster_version), 0) >= $1 FROM ledgerline.nodes"
	if err := conn.QueryRow(ctx, isRecorded, int(wire.V7)).Scan(&m.Recorded); err != nil && !inClass(err, badName) {
		return err
	}
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) (err error) {
		if m.Definitions, err = collect[definition](ctx, conn, fmt.Sprintf(listDefinitions, shape)); err != nil {
			return err
		}
		m.TakenAt = time.Now()
		if c.Incremental { // a restore to a moment needs it exactly, and by the clock that the application has seen
			const exactly = "SELECT pg_catalog.now() - (ledgerline.timestamp_at(pg_catalog.now()) - ledgerline.snapshot()) / 1000 * interval '1 us'"
			if err := conn.QueryRow(ctx, exactly).Scan(&m.TakenAt); err != nil {
				return err
			}
		}
		m.TakenAt = m.TakenAt.UTC()
		const retain = "SELECT ledgerline.snapshot(), ledgerline.retain_snapshot(ledgerline.snapshot(), $1)"
		return conn.QueryRow(ctx, retain, int(retainFor.Seconds())).Scan(&m.Snapshot, nil)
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

func (b *backup) copyParts(ctx context.Context) error {
	if err := b.adoptFinishedParts(ctx); err != nil {
		return err
	}
	defer async.Spawn(b.recordProgress)()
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

// recordProgress lists the finished parts now and then, and once more when ctx ends. It may fail: a part that is not listed is copied again.
func (b *backup) recordProgress(ctx context.Context) {
	for recorded, more := int64(0), true; more; {
		more = async.Sleep(ctx, progressInterval)
		var lines bytes.Buffer
		b.mu.Lock()
		done := b.partsDone
		for i := 0; done > recorded && i < len(b.Parts); i++ {
			if b.Parts[i].SHA256 != "" {
				_ = json.NewEncoder(&lines).Encode(b.Parts[i])
			}
		}
		b.mu.Unlock()
		writing, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		if done > recorded && b.files.Write(writing, progressFile, place.Bytes(lines.Bytes())) == nil {
			recorded = done
		}
		cancel()
	}
}

// adoptFinishedParts takes over the files of an earlier run that are still intact.
func (b *backup) adoptFinishedParts(ctx context.Context) error {
	text, err := place.Read(ctx, b.files, progressFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	finished := map[string]part{}
	for line := range bytes.Lines(text) {
		var p part
		if json.Unmarshal(line, &p) == nil {
			finished[plannedName(p.File)] = p
		}
	}
	for i, planned := range b.Parts {
		if p, ok := finished[planned.File]; ok && p.check(ctx, b.files) == nil {
			b.Parts[i].File, b.Parts[i].contents = p.File, p.contents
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
	var name string
	var written contents
	err := b.do(ctx, b.leaderOf(p), func(ctx context.Context, conn *pgx.Conn) error {
		name = uploadName(b.files, p.File)
		return b.files.Write(ctx, name, func(file io.Writer) (err error) {
			written, err = b.copyRows(ctx, conn, p, file)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("copying %q: %w", p.Table, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	p.File, p.contents = name, written
	b.partsDone++
	return nil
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
	compressor, err := newCompressor(compressed)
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

func newCompressor(compressed io.Writer) (*zstd.Encoder, error) {
	return zstd.NewWriter(compressed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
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
