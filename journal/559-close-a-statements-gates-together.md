# An ALTER TABLE closes all its gates together

Status: current.

**How it showed.** It was a known bug: an `ALTER TABLE` with several builds, or with a build and a foreign key, could refuse a write and then fail. The constraint that had refused the write never came to exist, against P4.

**Cause.** Each build closed its own gate, and its index was enforced from then on.

**Fix.** Every build but the statement's last step leaves its gate open, and its index unpublished, so a violating write commits with an objection. The last step closes all the gates in one transaction, which fails if any has an objection.
An index that is left open cannot be scanned again, so it is validated in the last round from the start, where an objection is a proof.

A first attempt hung in the script `alter_columns`. The list of builds left out those that were done, so a statement with a new check got one more build at its end, for that check again, after the gates had closed. The list is now the same throughout.

**Test.** The case "several builds" of `TestAlterTable`, and that script.

**Cost.** A violating write at any time before the end now fails the statement, as it does with one build. The job's record has a new field, which only jobs of format version 3 use. A split waits until the statement ends. One more version marks the indexes as published, before any node reads them.
