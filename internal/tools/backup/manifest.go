// Package backup copies a cluster's tables, indexes, sequences and users to a directory, and restores
// them into an empty cluster of any size. It is an ordinary SQL client.
//
// A backup is logical, so it does not depend on the format version or the number of shards:
//
//	manifest.json  the statements that make the schema, and each data file's size, rows and SHA-256
//	N-S.zst        the rows of table N that were on shard S, in COPY's text format, compressed
//
// Invariants:
//
//   - All rows are read at one snapshot, which is that of the schema too. The cluster retains it for
//     as long as the backup runs, and for a while after it has been interrupted.
//   - manifest.json is written last, after all that it lists is durable. Until then the directory has
//     plan.json, and progress.jsonl with a line for each file that is done.
//   - A restore writes nothing until it has checked every file.
//   - A restore commits each batch of rows once, however often it has to send it (restore.go).
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	manifestFile = "manifest.json"
	planFile     = "plan.json"
	progressFile = "progress.jsonl"

	// format is the version of a backup's layout.
	format = 1
)

// A manifest describes a backup. While that is being taken, its parts have no contents yet.
type manifest struct {
	Format      int
	Cluster     string
	Snapshot    int64
	TakenAt     time.Time
	Shards      int
	Definitions []definition
	Parts       []part
}

// A definition is a row of ledgerline.definitions.
type definition struct {
	Kind, Name, Statement string
	HasPrimaryKey         bool   `json:",omitempty"`
	Layout                string `json:",omitempty"` // of a table, by ledgerline.layout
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
}

// sealed is how a manifest is stored: with a checksum of its text.
type sealed struct {
	SHA256   string
	Manifest json.RawMessage
}

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func writeManifest(dir, name string, m *manifest) error {
	text, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	return writeFile(dir, name, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, "{\"SHA256\": %q, \"Manifest\": %s}", checksum(text), text)
		return err
	})
}

func readManifest(dir, name string) (*manifest, error) {
	path := filepath.Join(dir, name)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var stored sealed
	m := new(manifest)
	if json.Unmarshal(text, &stored) != nil || checksum(stored.Manifest) != stored.SHA256 || json.Unmarshal(stored.Manifest, m) != nil {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	if m.Format != format {
		return nil, fmt.Errorf("%s has the format %d, and this binary reads only %d", path, m.Format, format)
	}
	for _, p := range m.Parts {
		if !filepath.IsLocal(p.File) || filepath.Base(p.File) != p.File {
			return nil, fmt.Errorf("%s lists %q, which is outside the backup", path, p.File)
		}
	}
	return m, nil
}

// writeFile makes a file that is either whole and durable under its name, or absent.
func writeFile(dir, name string, write func(io.Writer) error) error {
	path := filepath.Join(dir, name)
	_ = os.Remove(path + ".partial") // it may be a link, or open to others
	file, err := os.OpenFile(path+".partial", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// check returns an error unless the part's file is as it was written.
func (p part) check(dir string) error {
	file, err := os.Open(filepath.Join(dir, p.File))
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if want, _ := hex.DecodeString(p.SHA256); !bytes.Equal(hash.Sum(nil), want) {
		return fmt.Errorf("%s does not match its checksum", file.Name())
	}
	return nil
}

// Verify reads a whole backup, and returns an error if it is unfinished or damaged.
func Verify(ctx context.Context, dir string) (Summary, error) {
	m, err := openVerified(ctx, dir)
	if err != nil {
		return Summary{}, err
	}
	return m.summary(), nil
}

func openVerified(ctx context.Context, dir string) (*manifest, error) {
	m, err := readManifest(dir, manifestFile)
	if errors.Is(err, fs.ErrNotExist) {
		if _, planned := os.Stat(filepath.Join(dir, planFile)); planned == nil {
			return nil, fmt.Errorf("the backup in %s is unfinished: run the backup again to finish it", dir)
		}
		return nil, fmt.Errorf("there is no backup in %s: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range m.Parts {
		checks.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err := p.check(dir); err != nil {
				return fmt.Errorf("the backup is damaged: %w", err)
			}
			return nil
		})
	}
	return m, checks.Wait()
}
