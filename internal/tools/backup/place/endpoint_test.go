package place

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const profiles = `[default]
endpoint_url = http://127.0.0.1:1

[profile private]
endpoint_url = http://127.0.0.1:2
region = cellar

[profile by-service]
endpoint_url = http://127.0.0.1:2
services = stores

[services stores]
s3 =
  endpoint_url = http://127.0.0.1:3

[profile plain]
region = eu-west-1

[profile mistyped]
endpoint_url = 127.0.0.1:2
`

// It only reads the configuration, and connects to nothing.
func TestTheStoreIsTheOneThatTheProfileNames(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "config")
	if err := os.WriteFile(file, []byte(profiles), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ env, want string }{
		{"", "http://127.0.0.1:1 "},
		{"AWS_PROFILE=private", "http://127.0.0.1:2 cellar"},
		{"AWS_PROFILE=by-service", "http://127.0.0.1:3 "},
		{"AWS_PROFILE=private AWS_ENDPOINT_URL=http://127.0.0.1:4 AWS_REGION=attic", "http://127.0.0.1:4 attic"},
		{"AWS_ENDPOINT_URL=http://127.0.0.1:4 AWS_ENDPOINT_URL_S3=http://127.0.0.1:5", "http://127.0.0.1:5 "},
		{"AWS_PROFILE=plain", amazon + " eu-west-1"},
		{"AWS_CONFIG_FILE=" + filepath.Join(dir, "none"), amazon + " "},
		{"AWS_PROFILE=privat", "failed to get shared config profile, privat"},
		{"AWS_PROFILE=mistyped", "a profile's endpoint_url"},
	} {
		t.Run(c.env, func(t *testing.T) {
			for _, setting := range os.Environ() {
				if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
					t.Setenv(name, "")
				}
			}
			t.Setenv("AWS_CONFIG_FILE", file)
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "none"))
			for setting := range strings.FieldsSeq(c.env) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv(name, value)
			}
			endpoint, region, err := configuredStore()
			if err != nil && !strings.HasPrefix(err.Error(), c.want) || err == nil && endpoint.String()+" "+region != c.want {
				t.Errorf("got %v, %q and %v, want %s", endpoint, region, err, c.want)
			}
		})
	}
}
