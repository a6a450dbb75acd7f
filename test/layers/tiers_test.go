package layers

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

// maxQuick bounds the tests that the calls of tier.Quick name. The quick tier must pass in
// 3 minutes on 8 cores, and each cluster in it takes about a second of that.
const maxQuick = 90

var (
	quickName = regexp.MustCompile(`"(Test\w+)`)
	// A plain "go test ./..." runs no file that needs a tag, and nothing of the corpus.
	notRunByDefault = regexp.MustCompile(`(?m)^//go:build (acceptance|clients)|^package sqllogictest`)
)

func TestEveryPackageThatStartsClustersNamesItsQuickTests(t *testing.T) {
	packages := map[string]string{}
	sources := readFiles(t, "_test.go")
	for name, source := range sources {
		if !notRunByDefault.MatchString(source) {
			packages[path.Dir(name)] += source
		}
	}
	quick := 0
	for dir, source := range packages {
		list := sources[dir+"/tier_test.go"]
		if !strings.Contains(source, "\t\"ledgerline/internal/tools/testcluster\"\n") || path.Dir(dir) != "test" {
			continue
		}
		if !strings.Contains(list, "tier.Quick(") {
			t.Errorf("%s starts clusters, so it needs a tier_test.go whose TestMain calls tier.Quick", dir)
		}
		for _, name := range quickName.FindAllStringSubmatch(list, -1) {
			quick++
			if !strings.Contains(source, "\nfunc "+name[1]+"(") {
				t.Errorf("%s/tier_test.go names %s, which does not exist", dir, name[1])
			}
		}
	}
	if quick > maxQuick {
		t.Errorf("%d tests are named as quick, and there is time for %d", quick, maxQuick)
	}
}
