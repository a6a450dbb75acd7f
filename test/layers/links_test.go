package layers

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")

	markdownCode = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	markdownLink = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation  = regexp.MustCompile(`[^\w -]`)
	testFunction = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	// A name that ends in an ellipsis stands for a family of tests.
	testMention = regexp.MustCompile(`\bTest[A-Z]\w*…?`)
)

func TestEveryRelativeLinkResolves(t *testing.T) {
	documents := readFiles(t, ".md")
	for name, text := range documents {
		prose := markdownCode.ReplaceAllString(text, "")
		for _, link := range markdownLink.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(link[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", name, link[1], err)
			} else if anchor != "" && !hasHeading(documents[target], anchor) {
				t.Errorf("%s links to %s, but there is no such heading", name, link[1])
			}
		}
	}
}

// The journal is left out, because it names the tests as they were at the time.
func TestEveryTestThatTheDocumentsNameExists(t *testing.T) {
	defined := map[string]bool{}
	for _, source := range readFiles(t, "_test.go") {
		for _, function := range testFunction.FindAllStringSubmatch(source, -1) {
			defined[function[1]] = true
		}
	}
	for name, text := range readFiles(t, ".md") {
		if path.Dir(name) == "journal" {
			continue
		}
		for _, test := range testMention.FindAllString(text, -1) {
			if !defined[test] && !strings.HasSuffix(test, "…") {
				t.Errorf("%s names %s, which does not exist", name, test)
			}
		}
	}
}

func TestEveryKnownBugIsListed(t *testing.T) {
	const list = "docs/KNOWN-BUGS.md"
	named := testMention.FindAllString(readFiles(t, list)[list], -1)
	for name, source := range readFiles(t, "_test.go") {
		for _, function := range testFunction.FindAllStringSubmatch(source, -1) {
			if test := function[1]; strings.HasPrefix(test, "TestKnownBug") && !slices.Contains(named, test) {
				t.Errorf("%s does not name %s, which is in %s", list, test, name)
			}
		}
	}
}

// hasHeading reports whether a heading of the document has that anchor on GitHub.
func hasHeading(document, anchor string) bool {
	for _, title := range heading.FindAllStringSubmatch(document, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(title[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

// readFiles returns, by path, the text of each file whose name ends in suffix.
func readFiles(t *testing.T, suffix string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		files[name] = string(text)
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files that end in %s: %v", len(files), suffix, err)
	}
	return files
}
