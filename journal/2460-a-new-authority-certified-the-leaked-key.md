# A new authority certified the leaked key

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. After the documented procedure for a leaked key, that key still opened the paths between nodes, with the certificate that the node shows in each handshake. The administrator's former key logged in too.

**The cause.** `certs node`, `client` and `renew` signed whichever key was in the directory. `certs init` likewise took over a `ca.key` whose certificate had been deleted.

**The fix.** An authority keeps a key only if the certificate beside it is for that key, and has the authority's own signature. A new authority always makes its own key, and renames one that is left over.
To make a new key at every `certs node` would gain nothing, since the old certificate stays valid under the same authority, and a running node would have two files to pick up.

No upgrade can repair this: whoever has replaced an authority after a leak must do it again.

**The test** is `TestANewAuthorityCertifiesNoOldKey`.
