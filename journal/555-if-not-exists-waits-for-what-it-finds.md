# IF NOT EXISTS waits for what it finds

Status: current.

**How it showed.** `CREATE UNIQUE INDEX IF NOT EXISTS` succeeded at once while an index of that name was being built or dropped. The build then failed, and the index that was reported never existed.
`CREATE TABLE IF NOT EXISTS` likewise returned while another node still lacked the table.

**Cause.** A name counted as taken in every state, and a statement that did nothing waited for nothing.

**Fix.** `Session.confirmSkip` comes before every such skip. If the name is that of an unfinished index, the statement waits for the next version and runs again. Otherwise it waits until every node has the version that it saw.

**Test.** `TestIfNotExistsWaitsForWhatItFinds`.

**Cost.** A skipped statement reads etcd twice, so it fails while etcd is down, and can wait for the lease of a node that has just failed.
