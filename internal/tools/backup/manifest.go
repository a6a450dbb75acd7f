// Package backup copies a cluster's tables, indexes, sequences and users to a directory or a bucket, and restores
// them into an empty cluster of any size. It is an ordinary SQL client.
//
// A backup is logical, so it does not depend on the format version or the number of shards:
//
//	manifest.json  the statements that make the schema, and each data file's size, rows and SHA-256
//	N-S.zst        the rows of table N that were on shard S, in COPY's text format, compressed
//	000001.*       an increment, or a later full backup (chain.go)
//
// Invariants:
//
//   - All rows are read at one snapshot, which is that of the schema too. The cluster retains it for
//     as long as the backup runs, and for a while after it has been interrupted.
//   - manifest.json is written last, after all that it lists is durable. Until then the directory has
//     plan.json, and progress.jsonl with a line for each file that is done.
//   - In a bucket, no file of rows or changes is ever overwritten. Its name has a random tag (upload.go).
//   - A later link has an empty file "finished" after that, which tells the loss of its manifest from an interruption.
//   - A full backup needs no link before it, so the oldest files may go (prune.go).
//   - A restore writes nothing until it has checked every file.
//   - A restore commits each batch of rows once, however often it has to send it (load.go).
//   - No statement of a restore can act after it has been given up, and tried again or passed (fence.go).
//   - A whole restore succeeds only if the cluster then has the backup's objects, and no more privileges on them (compare.go).
//   - Nothing that the cluster refuses stops a restore. It does the rest, and names that in its error (omissions.go).
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"ledgerline/internal/base/timeline"
	"ledgerline/internal/tools/backup/place"
)

const (
	manifestFile = "manifest.json"
	planFile     = "plan.json"
	progressFile = "progress.jsonl"
	finishedFile = "finished"

	// format is the version of a backup's layout. Releases that know only oldestFormat refuse it. They would restore
	// a chain without its periods, or even without its increments.
	oldestFormat, format = 1, 2
)

// A manifest describes a backup. While that is being taken, its parts have no contents yet.
type manifest struct {
	Format      int
	Cluster     string
	After       int64 `json:",omitempty"` // of an increment: the snapshot that it follows
	Cut         bool  `json:",omitempty"` // a change to a table has ended the increment before its run
	Origin      int64 `json:",omitempty"` // the snapshot of the first link that the chain has had, which names its slot
	Snapshot    int64
	TakenAt     time.Time
	Shards      int
	Definitions []definition
	Parts       []part
	// PartialCommits has pairs of timestamps, strictly between which an increment may have only a part of a transaction.
	PartialCommits [][2]int64 `json:",omitempty"`
	// Gaps has pairs of timestamps, strictly between which a table had rows that was made and dropped within an increment.
	Gaps [][2]int64 `json:",omitempty"`
	// Losses is how often the cluster had gone on without acknowledged writes, before the snapshot.
	Losses int64 `json:",omitempty"`
	// Marked says that the backup has left a record of its snapshot, which tells the cluster from a copy of it.
	Marked bool `json:",omitempty"`
	// ColdStart is the timestamp at which the cluster's time had last started anew, when an increment was taken.
	ColdStart int64 `json:",omitempty"`
	// Timeline says how the cluster's time has skipped and drifted during an increment. Those of format 6 have none.
	Timeline []timeline.Point `json:",omitempty"`
	// Recorded says that the cluster had reached format version 7 before the snapshot. From then on it keeps every former
	// definition and counter, and its sequences have privileges.
	Recorded bool `json:",omitempty"`
	// Periods are those of an increment, the newest first (period.go).
	Periods []period `json:",omitempty"`
	// Setbacks are what an increment of the oldestFormat has in their place: the counters before each setval, the oldest first.
	Setbacks []counter `json:",omitempty"`
}

// A definition is a row of ledgerline.definitions.
type definition struct {
	Kind, Name, Statement string
	HasPrimaryKey         bool   `json:",omitempty"`
	Layout                string `json:",omitempty"` // of a table, by ledgerline.layout
	Shape                 string `json:",omitempty"` // of a table, by ledgerline.shape
}

// A part is a file of rows.
type part struct {
	File  string
	Table string
	Shard int // or wholeTable
	contents
}

const wholeTable = -1

type contents struct {
	Rows, Bytes int64
	SHA256      string
}

// beforeRows returns the definitions of the tables, with the enums and the sequences that come before them.
func (m *manifest) beforeRows() []definition {
	tables := m.Definitions
	for len(tables) > 0 && tables[len(tables)-1].Kind != "table" {
		tables = tables[:len(tables)-1]
	}
	return tables
}

func (m *manifest) summary() Summary {
	s := Summary{Snapshot: m.Snapshot, TakenAt: m.TakenAt}
	for _, d := range m.Definitions {
		if d.Kind == "table" {
			s.Tables++
		}
	}
	for _, p := range m.Parts {
		s.Rows, s.Bytes = s.Rows+p.Rows, s.Bytes+p.Bytes
	}
	return s
}

// A Summary says what a backup holds.
type Summary struct {
	Snapshot int64     `json:"snapshot"`
	TakenAt  time.Time `json:"taken_at"`
	Tables   int       `json:"tables"`
	Rows     int64     `json:"rows"`
	Bytes    int64     `json:"bytes"` // compressed
	// Changes counts those to rows in the increments after the last full backup, whose are the tables and rows.
	Changes int64    `json:"changes"`
	Covers  []string `json:"covers"` // the moments and periods that can be restored
}

// sealed is how a manifest is stored: with a checksum of its text.
type sealed struct {
	SHA256   string
	Manifest json.RawMessage
}

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// seal returns the manifest's file, which is of the newest format even if an earlier release has begun the backup.
func (m manifest) seal() []byte {
	m.Format = format
	text, _ := json.MarshalIndent(m, "", " ") // it has only plain fields
	return fmt.Appendf(nil, "{\"SHA256\": %q, \"Manifest\": %s}", checksum(text), text)
}

func writeManifest(ctx context.Context, files place.Place, name string, m *manifest) error {
	return files.Create(ctx, name, m.seal())
}

func readManifest(ctx context.Context, files place.Place, name string) (*manifest, error) {
	path := files.Path(name)
	text, err := place.Read(ctx, files, name)
	if err != nil {
		return nil, err
	}
	var stored sealed
	m := new(manifest)
	if json.Unmarshal(text, &stored) != nil || checksum(stored.Manifest) != stored.SHA256 || json.Unmarshal(stored.Manifest, m) != nil {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	if m.Format < oldestFormat || m.Format > format {
		return nil, fmt.Errorf("%s has the format %d, and this binary reads only those up to %d", path, m.Format, format)
	}
	if m.After != 0 && len(m.Parts) != 1 {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	for _, p := range m.Parts {
		if !filepath.IsLocal(p.File) || filepath.Base(p.File) != p.File {
			return nil, fmt.Errorf("%s lists %q, which is outside the backup", path, p.File)
		}
	}
	return m, nil
}
