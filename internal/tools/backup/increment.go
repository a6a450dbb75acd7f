package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup/place"
	"ledgerline/internal/tools/replay"
)

// An increment is the change feed of all databases for a period: the messages of pgoutput, each after its length.
// A replication slot has the cluster keep the changes since the chain's end. Rows can be replayed only into the
// tables of the full backup, so a change to those ends an increment, and a new full backup follows.

const changesFile = "changes.zst"

var (
	errLostWrites   = errors.New("the cluster has lost writes since the last backup")
	errOtherHistory = errors.New("the cluster has no record of the last backup")
	errUnrecorded   = errors.New("the cluster kept no former definitions at the last backup")
)

// extend adds to the chain in a place, which may be empty.
func (c *cluster) extend(ctx context.Context, listed listing, links chain) (chain, error) {
	if len(links) == 0 {
		return c.addFull(ctx, links, linkAt(listed.root, 0))
	}
	if links.last().Cluster != c.id {
		return nil, fmt.Errorf("%s holds a backup of another cluster", listed.root)
	}
	if first := links[0]; first.number == 0 && first.Format < format { // a release without increments reads no other manifest
		if err := first.files.Write(ctx, manifestFile, place.Bytes(first.seal())); err != nil {
			return nil, err
		}
	}
	if next := links.last().next(); !listed.canRestore(links) {
		fmt.Fprintln(c.Progress, "Files of the last full backup or of its increments are gone, so this one is full.")
	} else if !listed.files[next.number][planFile] {
		increment, whole, err := c.takeIncrement(ctx, links, next.files)
		next.manifest = increment
		if increment != nil {
			links, err = append(links, next), cmp.Or(err, markFinished(ctx, next.files))
		}
		switch {
		case hasCode(err, pgerr.SnapshotTooOld), hasCode(err, pgerr.NotInPrerequisiteState):
			fmt.Fprintln(c.Progress, "The cluster no longer has the changes since the last backup, so this one is full.")
		case errors.Is(err, errLostWrites):
			fmt.Fprintln(c.Progress, "The last backup may have writes that the cluster has lost, so this one is full.")
		case errors.Is(err, errOtherHistory):
			fmt.Fprintln(c.Progress, "The cluster has no record of the last backup, which may be of a copy of it, so this one is full.")
		case errors.Is(err, errUnrecorded):
			fmt.Fprintln(c.Progress, "The last backup was taken before the cluster's upgrade had ended, so this one is full.")
		case err == nil && whole && c.FullEvery > 0 && increment.TakenAt.Sub(links.sinceLastFull()[0].TakenAt) >= c.FullEvery:
			fmt.Fprintf(c.Progress, "The last full backup is older than %v, so another follows.\n", c.FullEvery)
		case err != nil || whole:
			return links, err
		default:
			fmt.Fprintln(c.Progress, "The tables' definitions have changed, so a full backup follows.")
		}
	}
	return c.addFull(ctx, links, links.last().next())
}

func (c *cluster) addFull(ctx context.Context, links chain, next link) (_ chain, err error) {
	next.manifest, err = c.takeFull(ctx, next.files, len(links) > 0, func(m *manifest) error {
		m.Origin = m.Snapshot
		if len(links) > 0 {
			m.Origin = links.origin()
		}
		return c.holdChanges(ctx, chain{{manifest: m}})
	})
	if err == nil && len(links) > 0 {
		err = markFinished(ctx, next.files)
	}
	return append(links, next), err
}

func markFinished(ctx context.Context, files place.Place) error {
	return files.Write(ctx, finishedFile, place.Bytes(nil))
}

func (c chain) origin() int64 { return cmp.Or(c.last().Origin, c[0].Snapshot) }

func (c chain) slot() string { return fmt.Sprint("ledgerline_backup_", c.origin()) }

// holdChanges has the cluster keep those after a chain's end.
func (c *cluster) holdChanges(ctx context.Context, links chain) error {
	return c.exec(ctx, fmt.Sprintf("SELECT ledgerline.hold_changes('%s', %d)", links.slot(), links.last().Snapshot))
}

// awaitingSlot makes it a passing error that the slot is in use. A stream keeps it for a moment after it has been closed.
func awaitingSlot(err error) error {
	if hasCode(err, pgerr.ObjectInUse) {
		return errors.New(err.Error())
	}
	return err
}

// takeIncrement stores the changes since a chain's end. whole says that they reach the present.
func (c *cluster) takeIncrement(ctx context.Context, links chain, files place.Place) (m *manifest, whole bool, err error) {
	last := links.last()
	if !last.Recorded {
		return nil, false, errUnrecorded
	}
	if err := c.holdChanges(ctx, links); err != nil {
		return nil, false, err
	}
	if own, err := c.hasRecordOf(ctx, last.manifest); err != nil || !own {
		return nil, false, cmp.Or(err, errOtherHistory)
	}
	m = &manifest{Format: format, Cluster: c.id, After: last.Snapshot, Origin: links.origin()}
	if err := c.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error { return c.takeSnapshot(ctx, conn, m, 0) }); err != nil {
		return nil, false, err
	}
	if err := c.scan(ctx, "SELECT ledgerline.last_cold_start()", &m.ColdStart); err != nil {
		return nil, false, err
	}
	if err := c.readTimeline(ctx, m); err != nil {
		return nil, false, err
	}
	if m.Losses != last.Losses {
		return nil, false, errLostWrites
	}
	if slices.Equal(m.beforeRows(), last.beforeRows()) && m.hasSequencesOf(last.manifest) { // a change may have been made and undone
		if err := c.scan(ctx, fmt.Sprintf("SELECT ledgerline.same_columns_since(%d)", m.After), &whole); err != nil {
			return nil, false, err
		}
	}
	through := m.Snapshot
	if !whole {
		if err := c.scan(ctx, fmt.Sprintf("SELECT least(ledgerline.unaltered_through(%d), %d)", m.After, through), &through); err != nil {
			return nil, false, err
		}
	}
	if known, err := c.historyKnows(ctx, last.manifest); err != nil {
		return nil, false, err
	} else if !known {
		whole, through = false, m.After
	}
	recorded := recording{known: last.tablesByID(), endsAtNewTable: !whole}
	var name string
	err = c.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		stream, err := replay.Start(ctx, &conn.Config().Config, links.slot(), replay.LSN(m.After+1), "all_databases")
		if err != nil {
			return awaitingSlot(err)
		}
		defer stream.Close()
		name = uploadName(files, changesFile)
		return files.Write(ctx, name, func(file io.Writer) error { return recorded.copy(ctx, stream, through, file) })
	})
	if err != nil {
		return nil, false, err
	}
	// The feed has waited for every transaction that was committing at its end.
	if err := c.scanJSON(ctx, fmt.Sprintf("SELECT ledgerline.partial_commits_since(%d)", m.After), &m.PartialCommits); err != nil {
		return nil, false, err
	}
	var drops map[uint32]int64
	if err := c.scanJSON(ctx, fmt.Sprintf("SELECT ledgerline.last_changes_since(%d)", m.After), &drops); err != nil {
		return nil, false, err
	}
	for id, first := range recorded.strangers {
		m.Gaps = append(m.Gaps, [2]int64{first - 1, min(cmp.Or(drops[id], m.Snapshot)+1, m.Snapshot)})
	}
	m.Parts = []part{{File: name, contents: recorded.contents}}
	if !whole {
		m.Cut = true
		m.endAt(recorded.through)
	}
	if err := c.addPeriods(ctx, m, last.manifest); err != nil {
		return nil, false, err
	}
	if err := c.leaveRecord(ctx, m); err != nil {
		return nil, false, err
	}
	if err := finishLink(ctx, files, m); err != nil {
		return nil, false, err
	}
	return m, whole, c.holdChanges(ctx, append(links, link{manifest: m}))
}

// endAt moves the end of an increment that is Cut.
func (m *manifest) endAt(timestamp int64) {
	m.TakenAt, m.Snapshot = m.timeOf(timestamp), timestamp
}

// hasSequencesOf reports whether no sequence of an earlier manifest has gone. One that no table follows is not among beforeRows.
func (m *manifest) hasSequencesOf(earlier *manifest) bool {
	names := map[string]bool{}
	for _, d := range m.Definitions {
		if d.makesSequence() {
			names[d.Name] = true
		}
	}
	return !slices.ContainsFunc(earlier.Definitions, func(d definition) bool { return d.makesSequence() && !names[d.Name] })
}

func (d definition) makesSequence() bool {
	return d.Kind == "sequence" && strings.HasPrefix(entering.ReplaceAllString(d.Statement, ""), "CREATE ")
}

// historyKnows reports whether the catalog's history has a link's tables as the link has them. A change is
// dated before it is published, so one that came just after the link's snapshot may be dated before it.
func (c *cluster) historyKnows(ctx context.Context, m *manifest) (bool, error) {
	var shapes map[string]bool
	err := c.scanJSON(ctx, fmt.Sprintf("SELECT ledgerline.shapes_at(%d)", m.Snapshot), &shapes)
	return !slices.ContainsFunc(m.Definitions, func(d definition) bool { return d.Kind == "table" && d.Shape != "" && !shapes[d.Shape] }), err
}

func (c *cluster) scanJSON(ctx context.Context, query string, into any) error {
	var text string
	if err := c.scan(ctx, query, &text); err != nil {
		return err
	}
	return json.Unmarshal([]byte(text), into)
}

// tablesByID returns the names of the tables, by the ids that they have in the change feed.
func (m *manifest) tablesByID() map[uint32]string {
	names := map[uint32]string{}
	for _, d := range m.Definitions {
		var id uint32
		if _, err := fmt.Sscanf(d.Layout, "%d-", &id); err == nil && d.Kind == "table" {
			names[id] = d.Name
		}
	}
	return names
}

// A recording is the making of a changesFile.
type recording struct {
	known          map[uint32]string
	endsAtNewTable bool // otherwise such a table has gone again, and a restore ignores it

	contents       // its Rows are changes
	through  int64 // the file has every transaction up to this, and perhaps a part of the next

	strangers map[uint32]int64 // the first write to each table that is not known
}

func (r *recording) copy(ctx context.Context, stream *replay.Stream, through int64, file io.Writer) error {
	hash := sha256.New()
	compressed := &meter{Writer: io.MultiWriter(file, hash)}
	compressor, err := newCompressor(compressed)
	r.contents, r.through, r.strangers = contents{}, through, map[uint32]int64{}
	for at := int64(0); err == nil && int64(stream.Position) <= r.through && at <= r.through; {
		var message pglogrepl.Message
		var data []byte
		message, data, err = stream.Next(ctx)
		switch m := message.(type) {
		case nil:
			continue
		case *pglogrepl.BeginMessage:
			at = int64(m.FinalLSN)
		case *pglogrepl.RelationMessage:
			if r.endsAtNewTable && r.known[m.RelationID] == "" {
				r.through = min(r.through, at-1)
			} else if r.known[m.RelationID] == "" && r.strangers[m.RelationID] == 0 && at < through {
				r.strangers[m.RelationID] = at
			}
		case *pglogrepl.InsertMessage, *pglogrepl.UpdateMessage, *pglogrepl.DeleteMessage:
			r.Rows++
		}
		_, err = compressor.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...))
	}
	if err == nil {
		err = compressor.Close()
	}
	r.Bytes, r.SHA256 = compressed.bytes, fmt.Sprintf("%x", hash.Sum(nil))
	return err
}
