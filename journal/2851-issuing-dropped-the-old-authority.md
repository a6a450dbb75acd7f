# Issuing dropped the old authority too early

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. While an authority was being replaced, `certs node` overwrote a node's `ca.crt`, which had both, with the new one's. After a restart that node would refuse its peers.

**Fix.** A `ca.crt` that lists the signing authority keeps its others. One that does not is replaced as before: to merge there would go on trusting a leaked authority that nobody has asked for.

**Cost.** The operator takes the old one out of each file, as the manual says.

Test: `TestIssuingKeepsTheOldAuthorityWhileItIsBeingReplaced`.
