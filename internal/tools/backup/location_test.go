package backup

import (
	"os"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup/place"
)

func TestAURLIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, url := range []string{"gs://b", "https://host:443/x", "file:///tmp/x", "s3:bucket", "me@host:/backups"} {
		options := Options{Dir: url, ResumeFor: DefaultResumeFor}
		_, backup := Backup(t.Context(), options)
		_, restore := Restore(t.Context(), options)
		_, verify := Verify(t.Context(), url)
		for _, err := range []error{backup, restore, verify} {
			if err == nil || !strings.Contains(err.Error(), "not supported") {
				t.Errorf("%s: %v", url, err)
			}
		}
	}
	if made, err := os.ReadDir("."); len(made) > 0 || err != nil {
		t.Errorf("it made %v, %v", made, err)
	}
	for _, path := range []string{"backup", "./s3:", "/mnt/a:b", "backups/2027-01-08T12:30:00", "2027-01-08T12:30:00Z"} {
		if _, err := place.Parse(path); err != nil {
			t.Error(err)
		}
	}
}
