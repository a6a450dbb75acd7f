package contain

import (
	"runtime"
	"strings"
)

// A scope says whose state a function works on.
type scope uint8

const (
	shared  scope = iota // the node's or the cluster's: others would go on to use what a panic has left half done
	private              // that of one statement, stream or job, or what is immutable
	library              // its caller's
)

const module = "ledgerline/internal/"

// scopes has the prefixes of functions' names. The longest that fits counts, and what none fits is shared.
var scopes = map[string]scope{
	"base":            library,
	"resource":        library, // a miscount of memory or cores gives no wrong answer
	"value":           library,
	"kv/hashspace":    library,
	"kv/shardapi":     library,
	"storage/extsort": library,
	"storage/spool":   library,
	"storage/sst":     library,

	"sql":            private,
	"table":          private,
	"jobs":           private, // a job changes the catalog and its own record only in whole transactions of etcd
	"schema/catalog": private,
	"schema/history": private,
	"kv/txn.(*Txn)":  private,

	"sql/advisory":                shared,
	"sql/tablelock":               shared,
	"sql/notify":                  shared,
	"schema/catalog.(*Sequences)": shared,
	"schema/catalog.(*counter)":   shared,
	"kv/txn.(*Txn).retryAttempts": shared, // others wait for the outcome of a commit until its node is gone
}

// isShared judges a panic by the innermost of its functions that is ours, and no library. With none it is its catcher's own.
func isShared(functions []string) bool {
	for _, function := range functions {
		name, isOurs := strings.CutPrefix(function, module)
		if s := scopeOf(name); isOurs && s != library {
			return s == shared
		}
	}
	return false
}

func scopeOf(name string) scope {
	for {
		if s, listed := scopes[name]; listed {
			return s
		}
		end := strings.LastIndexAny(name, "./")
		if end < 0 {
			return shared
		}
		name = name[:end]
	}
}

// maxFrames is how deep a panic can be in libraries, and its origin still be found.
const maxFrames = 512

// panickingFunctions returns those that were running when the goroutine's latest panic began, the innermost first.
func panickingFunctions() (functions []string) {
	callers := make([]uintptr, maxFrames)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for more, began := true, false; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if began {
			functions = append(functions, frame.Function)
		}
		began = began || frame.Function == "runtime.gopanic"
	}
	return functions
}
