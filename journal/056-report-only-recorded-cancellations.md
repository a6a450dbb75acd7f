# Report a build as cancelled only once etcd has recorded the cancellation

Status: current.

**Symptom.** The checker's seed 109. `CREATE INDEX` under a `statement_timeout` was answered 57014, which
promises a rollback. Its job ran on and made the index. The client's node had been cut off from etcd 6 ms earlier.

**Cause.** On a timeout the gateway wrote the cancellation to the job's record, and waited for the rollback. If the write
failed, it fell through to the answer for a rollback that is slow: 57014, "has not ended yet". The same happened when it was
too late to cancel and the job took another minute. So one error code meant both "the change will be undone" and "the
outcome is unknown".

**Fix.** The gateway tries the cancellation again for up to a minute. It answers 57014 only once etcd has it. If the job
ends by itself meanwhile, the gateway reports that result. Otherwise it answers 40003, and names the job. DROP takes the
same path.

We could have answered 40003 at the first failure. That is quicker, but leaves a build running that the client wanted
stopped, after an outage that may last one election.

**Why the tests missed it.** They cancelled at every state of a job, and cut nodes off from etcd, but never both at once.
The checker draws the two independently.
