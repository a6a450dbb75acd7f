# A job that a function asks for begins with the commit

Status: current.
Subject: Transactions, isolation and locks.

## The problem

`run_in_batches` began its job in the middle of a lone statement, so that `wait_job` could follow in the same one. Nothing remembered that. Any later error kept its code,
which tells the client that nothing was written, and the job went on. `split_shards` began its job at once even in a block.

## The rule

An ordinary error means that nothing was done (`sql/called_jobs.go`). The call only reserves an id, and the job begins with the commit. A function that waits for the job or steers it
begins it sooner. For a bulk job it may do so only in a client's last statement that writes nothing. If that statement then fails, it cancels the job and waits for its end.
Unless the job has certainly written nothing, the error becomes `LL001`, with the first code, the job's id and its count.

## Options

- **40003** promises all or none, and drivers retry its class. Any other code of PostgreSQL's says that nothing was done. So the code is our own.
- **Let the job run on, and name it.** Ctrl-C would then not stop it, though it does stop a build.
- **Refuse the call in a statement that writes.** But noting the job under a unique name is a good guard, and now works. If its row commits and the job cannot be recorded, the error is `LL001` too.
- **Judge by the count of changed rows alone.** A BEFORE trigger may write elsewhere and spare the row, so the cursor also counts such batches.

A session that is lost or terminated leaves its job running, which ends in "all". A `wait_job` of another statement still gives the job's own code, with the count in its hint.
`setval` and advisory locks keep PostgreSQL's codes. The functions that steer jobs and nodes act at once, and doing so twice is harmless.

It costs one more call to etcd for each job.
