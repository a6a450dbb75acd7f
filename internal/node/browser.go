package node

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"ledgerline/internal/node/console"
)

// Any web page can make a browser send requests to a node: to loopback, into a trusted network, or
// with a password that the browser remembers. A page whose own name has been rebound to the node's
// address can even choose the headers, and read the answers. Only Host gives that page away.

// monitorPaths are served under any name, since a load balancer may know the node by one of its own.
var monitorPaths = []string{"/ready", "/metrics"}

// refuseWebPages passes on every request but those that another site's page can have caused. It
// keeps all browsers from the paths that are for nodes.
func (c Config) refuseWebPages(next http.Handler) http.Handler {
	forOwnPages, forAnyBrowser := matcher(openPaths, superuserPaths), matcher(openPaths, console.Paths)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var refusal string
		switch from := initiatorOf(r); {
		case c.Certs == "" && !c.isOwnName(r.Host) && !slices.Contains(monitorPaths, r.URL.Path): // TLS has verified the name
			refusal = "this node does not go by that name: use its advertised address, an IP address or localhost"
		case from == otherSite && (r.Method != http.MethodGet || r.URL.Path != "/"): // any site may link to the console
			refusal = "a page of another site may not call this node"
		case from == ownPage && !forOwnPages(r), from == unknownPage && !forAnyBrowser(r):
			refusal = "this path is not for a browser"
		default:
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close") // so that the body is not read
		http.Error(w, refusal, http.StatusForbidden)
	})
}

// matcher returns a function that reports whether a request matches any of some patterns.
func matcher(patterns ...[]string) func(*http.Request) bool {
	mux := http.NewServeMux()
	for _, pattern := range slices.Concat(patterns...) {
		mux.Handle(pattern, http.NotFoundHandler())
	}
	return func(r *http.Request) bool {
		_, pattern := mux.Handler(r)
		return pattern != ""
	}
}

// isOwnName reports whether a Host header holds a name that no stranger can rebind. The port does
// not matter, and differs behind a tunnel.
func (c Config) isOwnName(header string) bool {
	name := hostName(header)
	_, err := netip.ParseAddr(name)
	return err == nil || name == "" || name == "localhost" || name == hostName(c.Advertise) || name == hostName(c.Listen)
}

func hostName(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return strings.ToLower(strings.Trim(address, "[]"))
}

// An initiator is who caused a request.
type initiator int

const (
	program     initiator = iota // not a browser
	ownPage                      // one of the node's pages, or the browser's user
	unknownPage                  // a browser that does not say
	otherSite
)

// initiatorOf reads the headers that a page can neither forge nor remove. A browser sends
// Sec-Fetch-Site only over TLS or to loopback, and a page can withhold Referer. But Origin comes
// with all that is more than a plain GET, and a plain GET has the browser's own User-Agent.
func initiatorOf(r *http.Request) initiator {
	site, origin, referer := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin"), r.Referer()
	isForeign := func(page string) bool {
		parsed, err := url.Parse(page)
		return page != "" && (err != nil || !strings.EqualFold(parsed.Host, r.Host))
	}
	switch {
	case site == "same-origin", site == "none":
		return ownPage
	case site != "", isForeign(origin), isForeign(referer):
		return otherSite
	case origin != "", referer != "":
		return ownPage
	case strings.HasPrefix(r.UserAgent(), "Mozilla/"), r.Header.Get("Accept-Language") != "":
		return unknownPage
	}
	return program
}
