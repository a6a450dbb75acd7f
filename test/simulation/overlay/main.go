// Command overlay writes the changes to Go's standard library that the simulation is compiled with,
// as a file for the flag -overlay of go build. It changes nothing in the Go installation.
//
//	go run ./test/simulation/overlay GOROOT DIR    # writes DIR/overlay.json
package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// goRelease is the release whose runtime the edits were written for.
const goRelease = "go1.26"

//go:embed scheduler.go.txt
var scheduler string

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: overlay GOROOT DIR")
		os.Exit(2)
	}
	if err := writeOverlay(filepath.Join(os.Args[1], "src"), os.Args[2]); err != nil {
		fmt.Fprintf(os.Stderr, "The simulation edits the runtime of %s on Linux, and this is %s on %s: %v.\n"+
			"Use the Go that go.mod names, or port test/simulation/overlay.\n", goRelease, runtime.Version(), runtime.GOOS, err)
		os.Exit(1)
	}
}

func writeOverlay(source, dir string) error {
	if !strings.HasPrefix(runtime.Version()+".", goRelease+".") || runtime.GOOS != "linux" {
		return fmt.Errorf("it is not supported")
	}
	files, err := editedFiles(source)
	if err != nil {
		return err
	}
	replacements := map[string]string{}
	for name, text := range files {
		path := filepath.Join(dir, strings.ReplaceAll(name, "/", "_"))
		replacements[filepath.Join(source, name)] = path
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			return err
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replacements}) // strings always encode
	return os.WriteFile(filepath.Join(dir, "overlay.json"), text, 0o644)
}

// editedFiles returns the new text of each file, by its path under source.
func editedFiles(source string) (map[string]string, error) {
	files := map[string]string{"runtime/simulation.go": scheduler}
	for _, e := range edits {
		if _, read := files[e.file]; !read {
			text, err := os.ReadFile(filepath.Join(source, e.file))
			if err != nil {
				return nil, err
			}
			files[e.file] = string(text)
		}
		if !strings.Contains(files[e.file], e.old) {
			return nil, fmt.Errorf("%s does not contain %q", e.file, e.old)
		}
		files[e.file] = strings.ReplaceAll(files[e.file], e.old, e.new) + "\n" + e.appended
	}
	return files, nil
}
