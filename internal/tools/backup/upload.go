package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"

	"ledgerline/internal/tools/backup/place"
)

// Nothing locks a bucket, which keeps the last of two uploads of one name. That may be of another run, or of a try that
// was given up, and may land after the manifest. So each upload there gets a name of its own. Only one manifest of a
// link can be created, and it says which uploads count.

// uploadTag is what goes before a planned name. It must not look like the number of a link.
const uploadTag = `u[0-9a-f]{16}\.`

var tagged = regexp.MustCompile(`^` + uploadTag)

// uploadName returns the name under which one try stores a file of rows or changes.
func uploadName(files place.Place, planned string) string {
	if place.IsLocked(files) {
		return planned
	}
	return fmt.Sprintf("u%016x.%s", rand.Uint64(), planned)
}

func plannedName(stored string) string { return tagged.ReplaceAllString(stored, "") }

// finishLink writes a link's manifest, unless another run has. It then removes the uploads that the stored manifest
// does not list. That may fail, as a bucket may forbid deletions, and they go with their link in any case.
func finishLink(ctx context.Context, files place.Place, m *manifest) error {
	err := writeManifest(ctx, files, manifestFile, m)
	if place.IsLocked(files) {
		return err
	}
	if stored, err := readManifest(ctx, files, manifestFile); err == nil {
		listed := map[string]bool{}
		for _, p := range stored.Parts {
			listed[p.File] = true
		}
		names, _ := files.List(ctx)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return listed[name] || !tagged.MatchString(name) }) {
			_ = files.Remove(ctx, name)
		}
	}
	return err
}
