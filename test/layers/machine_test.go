package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	// The packages that may go round package machine: it and its helper, what runs outside a
	// node, and test helpers.
	outsideNode = regexp.MustCompile(`^(base/(machine|promauto)|resource/(tuning|child|crash)|tools)/|test/[^/]*$|_test\.go$`)

	// These reach the real machine, which a simulated node must not see.
	hostImports = regexp.MustCompile(`^"(C|os/signal|runtime/metrics|.*/procfs|.*/prometheus/(promauto|promhttp))"$`)
	hostNames   = regexp.MustCompile(`^(net\.(Dial|Dialer|DialTimeout|DialTCP|Listen|ListenTCP|ListenConfig|ListenPacket|ListenUDP)` +
		`|http\.(DefaultClient|DefaultTransport|Get|Post)|runtime\.(GOMAXPROCS|NumCPU|NumGoroutine|ReadMemStats)` +
		`|(syscall|unix)\.(Getrusage|Kill|ClockGettime|Nanosleep|TimerfdCreate)|debug\.(SetMemoryLimit|SetGCPercent)` +
		`|os\.(Exit|Getenv|LookupEnv)|prometheus\.(MustRegister|Register))$`)

	// A package variable of one of these types exists to be changed.
	mutableTypes = regexp.MustCompile(`^\*?(atomic\.|sync\.(Map|Mutex|RWMutex|Once)$|chan |struct\{|u?int\d*$|bool$)`)
	// sharedByNodes lists the package variables of such types that hold nothing of a node's.
	sharedByNodes = map[string]bool{"endpointNames": true}
)

// A simulation runs many nodes in one process. See package machine for the rules.
func TestANodeKnowsItsMachineOnlyThroughPackageMachine(t *testing.T) {
	err := fs.WalkDir(os.DirFS("../../internal"), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || outsideNode.MatchString(path) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../internal/"+path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, name := range usesOfHost(file) {
			t.Errorf("internal/%s uses %s: go through base/machine, or base/promauto for a metric", path, name)
		}
		for _, name := range mutableVariables(file) {
			t.Errorf("internal/%s: %s would be shared by all simulated nodes: make it a field, or a machine.Local", path, name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func usesOfHost(file *ast.File) (names []string) {
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ImportSpec:
			if hostImports.MatchString(node.Path.Value) {
				names = append(names, node.Path.Value)
			}
		case *ast.SelectorExpr:
			if name := types.ExprString(node); hostNames.MatchString(name) {
				names = append(names, name)
			}
		}
	}
	return names
}

func mutableVariables(file *ast.File) (names []string) {
	for _, declaration := range file.Decls {
		group, ok := declaration.(*ast.GenDecl)
		if !ok || group.Tok != token.VAR {
			continue
		}
		for _, spec := range group.Specs {
			variable := spec.(*ast.ValueSpec)
			name := variable.Names[0].Name
			if variable.Type != nil && variable.Values == nil && mutableTypes.MatchString(types.ExprString(variable.Type)) && !sharedByNodes[name] {
				names = append(names, name)
			}
		}
	}
	return names
}
