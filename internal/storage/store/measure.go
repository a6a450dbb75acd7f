package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/sst"
)

// MeasureVersions returns the size of the file that NewVersionWriter would make of the entries that fill adds. It writes nothing to disk.
func (s *Store) MeasureVersions(fill func(add func(key, value []byte) error) error) (int64, error) {
	const name = "measured"
	memory := vfs.NewMem()
	file, err := memory.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	empty := VersionKey(nil, 1, 1, nil, Newest)
	writer := sst.NewWriter(file, s.options.MakeWriterOptions(0, s.TableFormat()), sst.KeyShape{Head: empty[:versionHeaderLen], Suffix: empty[split(empty):]})
	if err := errors.Join(fill(writer.Add), writer.Close()); err != nil {
		return 0, err
	}
	info, err := memory.Stat(name)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
