//go:build clients

package clients

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestTheKubernetesManifestFitsItsSchemasAndTheBinary(t *testing.T) {
	t.Parallel()
	const path = "../../deploy/kubernetes.yaml"
	s := server{t: t}
	s.run(installed("python/bin/kubernetes-validate"), "--strict", path)
	manifest, err := os.ReadFile(path)
	must(t, err)
	flags := regexp.MustCompile(`--[a-z][a-z-]*=\S+`).FindAllString(string(manifest), -1)
	if help := s.run(testcluster.Binary(t), append(append([]string{"start"}, flags...), "--help")...); len(flags) == 0 || !strings.Contains(help, "Usage:") {
		t.Errorf("the flags %q give %s", flags, help)
	}
}
