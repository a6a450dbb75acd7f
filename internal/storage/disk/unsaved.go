package disk

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A sync that fails by the switch disk.fail-sync leaves its data readable, as Linux does. A file beside
// the victim lists the stretches that never reached the disk, until they are written and synced again.
// So the fault outlasts the process, and a test ends it with EvictCache.
const unsavedSuffix = ".unsaved"

// A stretch is the bytes of a file from From up to To.
type stretch struct{ From, To int64 }

func readUnsaved(path string) (unsaved []stretch) {
	if data, err := os.ReadFile(path + unsavedSuffix); err == nil {
		_ = json.Unmarshal(data, &unsaved) // a kill may have torn it, and then nothing is lost
	}
	return unsaved
}

func writeUnsaved(path string, unsaved []stretch) error {
	data, err := json.Marshal(unsaved)
	return errors.Join(err, os.WriteFile(path+unsavedSuffix, data, 0o600))
}

// without returns what is left of some stretches once another is taken away.
func without(all []stretch, gone stretch) (left []stretch) {
	for _, s := range all {
		for _, part := range []stretch{{s.From, min(s.To, gone.From)}, {max(s.From, gone.To), s.To}} {
			if part.From < part.To {
				left = append(left, part)
			}
		}
	}
	return left
}

// EvictCache does to a dead node's directory what a reboot does after disk.fail-sync: it
// zeroes all that the failed syncs did not save.
func EvictCache(dir string) error {
	return filepath.WalkDir(dir, func(list string, _ fs.DirEntry, err error) error {
		path, isList := strings.CutSuffix(list, unsavedSuffix)
		if err != nil || !isList {
			return err
		}
		if file, missing := os.OpenFile(path, os.O_WRONLY, 0); missing == nil {
			defer file.Close()
			for _, s := range readUnsaved(path) {
				_, failure := file.WriteAt(make([]byte, s.To-s.From), s.From)
				err = errors.Join(err, failure)
			}
		}
		return errors.Join(err, os.Remove(list))
	})
}
