package sqllogictest

import (
	"compress/gzip"
	"crypto/md5"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"ledgerline/internal/tools/testcluster"
)

var corpus = flag.String("corpus", "", "a directory of .test or .test.gz files")

// maxReported bounds the failures that are shown for one file.
const maxReported = 5

func TestCorpus(t *testing.T) {
	if *corpus == "" {
		t.Skip("the corpus is not part of this repository: see -corpus")
	}
	err := filepath.WalkDir(*corpus, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".test") {
			t.Run(filepath.Base(path), func(t *testing.T) { runFile(t, path) })
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func runFile(t *testing.T, path string) {
	t.Parallel()
	text, err := read(path)
	if err != nil {
		t.Fatal(err)
	}
	r := runner{t: t, conn: testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect().PgConn()}
	passed, failed := 0, 0
	for paragraph := range strings.SplitSeq(strings.ReplaceAll(text, "\r\n", "\n"), "\n\n") {
		lines := applicable(paragraph)
		if len(lines) == 0 {
			continue
		}
		if lines[0] == "halt" {
			break
		}
		err := r.run(lines)
		if err == nil {
			passed++
			continue
		}
		failed++
		if failed <= maxReported {
			t.Errorf("%s\n%v", strings.Join(lines, "\n"), err)
		}
	}
	t.Logf("%d records passed, %d failed", passed, failed)
}

func read(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var reader io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if reader, err = gzip.NewReader(file); err != nil {
			return "", err
		}
	}
	text, err := io.ReadAll(reader)
	return string(text), err
}

// applicable returns a record's lines without its comments and conditions, or none if it is not for PostgreSQL.
func applicable(record string) []string {
	lines := strings.Split(strings.Trim(record, "\n"), "\n")
	for ; len(lines) > 0; lines = lines[1:] {
		switch words := strings.Fields(lines[0]); {
		case len(words) == 0, strings.HasPrefix(words[0], "#"), words[0] == "hash-threshold":
		case words[0] != "skipif" && words[0] != "onlyif":
			return lines
		case (words[1] == "postgresql") == (words[0] == "skipif"):
			return nil
		}
	}
	return nil
}

type runner struct {
	t    *testing.T
	conn *pgconn.PgConn
}

func (r runner) run(lines []string) error {
	header, body := strings.Fields(lines[0]), lines[1:]
	var want []string
	if i := slices.Index(body, "----"); i >= 0 {
		body, want = body[:i], body[i+1:]
	}
	results, err := r.conn.Exec(r.t.Context(), strings.Join(body, "\n")).ReadAll()
	switch {
	case header[0] == "statement" && header[1] == "error" && err == nil:
		return fmt.Errorf("it succeeded")
	case header[0] == "statement" && header[1] == "error":
		return nil
	case header[0] == "statement" || err != nil:
		return err
	}
	got := values(results[0], header[1], append(header, "nosort")[2])
	if len(want) == 1 && strings.Contains(want[0], " values hashing to ") {
		got = []string{fmt.Sprintf("%d values hashing to %x", len(got), md5.Sum([]byte(strings.Join(got, "\n")+"\n")))}
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("got %q", got)
	}
	return nil
}

// values returns a result as the corpus prints it, a value to a line.
func values(result *pgconn.Result, types, order string) []string {
	rows := make([][]string, len(result.Rows))
	for i, row := range result.Rows {
		for column, value := range row {
			if result.FieldDescriptions[column].DataTypeOID == pgtype.BoolOID && value != nil {
				value = map[string][]byte{"t": []byte("1"), "f": []byte("0")}[string(value)]
			}
			rows[i] = append(rows[i], format(value, types[min(column, len(types)-1)]))
		}
	}
	if order == "rowsort" {
		slices.SortFunc(rows, slices.Compare)
	}
	all := slices.Concat(rows...)
	if order == "valuesort" {
		slices.Sort(all)
	}
	return all
}

func format(value []byte, kind byte) string {
	text := string(value)
	number, _ := strconv.ParseFloat(text, 64)
	_, notInteger := strconv.ParseInt(text, 10, 64)
	switch {
	case value == nil:
		return "NULL"
	case kind == 'I' && notInteger != nil:
		return strconv.FormatInt(int64(number), 10)
	case kind == 'R':
		return fmt.Sprintf("%.3f", number)
	case text == "":
		return "(empty)"
	}
	return text
}
