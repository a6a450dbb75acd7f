package admin

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/nodehttp"
)

// This file tells a node that runs, but with whose certificates nobody can talk to it, from one that is down.

const (
	startIt = "Start %s with its usual command, on its own disk. An old copy, or an empty directory at that address, is safe for only one node " +
		"of several, while all the others have their own disks. Otherwise it can lose confirmed writes."
	renewIt = "Renew it, and copy it to the node:\nledgerline certs renew --dir CA --out NODE"
)

func (r selfReport) isSecure() bool { return !r.CertificateExpires.IsZero() }

// wantsTLS reports whether an error is the answer of a node with certificates to a plain request.
func wantsTLS(err error) bool {
	refusal, ok := errors.AsType[*nodehttp.StatusError](err)
	return ok && refusal.Status == http.StatusBadRequest && strings.Contains(refusal.Body, "only https")
}

// misfit says what is wrong with the certificates of the node at an address, and what to do. Both are empty if nothing is known to be.
func (s *survey) misfit(address string) (what, remedy string) {
	report, answers := s.reports[address]
	err := s.silent[address]
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	refused, isRefused := errors.AsType[*tls.CertificateVerificationError](err)
	differs := answers && slices.ContainsFunc(s.Nodes, func(n Node) bool {
		return s.reports[n.Address].Serving && s.reports[n.Address].isSecure() != report.isSecure()
	})
	switch {
	case wantsTLS(err), differs && report.isSecure():
		return "runs with --certs, unlike its cluster.", "Restart it without that flag."
	case differs:
		return "runs without --certs, unlike its cluster.", "Restart it with that flag."
	case isInvalid && invalid.Reason == x509.Expired && time.Now().After(invalid.Cert.NotAfter), report.isSecure() && time.Now().After(report.CertificateExpires):
		return "runs, but its certificate has expired.", renewIt
	case isRefused:
		return fmt.Sprintf("runs, but its certificate is refused: %v", refused.Err), "Give it one from the cluster's authority, for that address:\nledgerline certs node HOST --dir CA --out NODE"
	}
	return "", ""
}

// absence says why a node takes no part in its cluster, and how to bring it back.
func (s *survey) absence(address string) (what, remedy string) {
	if what, remedy := s.misfit(address); what != "" {
		return what, remedy
	}
	if report, answers := s.reports[address]; answers && !report.Joined {
		return "has yet to rejoin.", "" // judgeWaits has the remedy
	}
	return "is down.", fmt.Sprintf(startIt, "it")
}

// bringBack is the remedy for some nodes that another waits for.
func (s *survey) bringBack(addresses []string) string {
	for _, address := range addresses {
		if what, remedy := s.misfit(address); what != "" {
			return fmt.Sprintf("Mend %s, which %s %s", s.name(address), what, remedy)
		}
	}
	return fmt.Sprintf(startIt, s.names(addresses))
}
