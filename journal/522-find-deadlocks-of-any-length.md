# Find deadlocks of any length

Status: current.

A ring of 1,100 transactions that waited for each other was never broken, because the walk along the waits gave up after 1,024 steps. The walk ends anyway when it meets a transaction for the second time, so the bound is gone.
`TestADeadlockOfAnyLengthIsFound` shows it. A wait behind a longer chain now costs a call for each link.
