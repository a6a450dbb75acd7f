# A foreign key that was replaced during a statement ran no action

Status: current.
Subject: Foreign keys and constraints (bug).

An independent check replaced a cascading key by an equal one while a statement on the parent waited for a row. The statement ran neither cascade. Where another row had taken the key by the commit, the children passed to that row.

The statement listed the keys of its own schema, and its search skipped one that was gone. The commit looks only at keys that no row holds. Now the search fails with `ErrKeyReplaced` if the child has gained a key to the same parent, and the statement runs again, also in a block.

The test is `TestAStatementRunsTheActionOfAKeyThatIsReplacedMeanwhile`.
