# A slow bulk job stopped all writes

Status: current.
Subject: Pacing a build (bug).

Two independent checks found it. Beside a job or an expiry whose batches took seconds, no write of the cluster was answered for 16 to 42 s, and once for 170. With a `TRUNCATE`
of another table, reads got 57P03 too. Batches were charged without a bound to the clock that flushes wait on. [6120](6120-a-job-delays-only-itself.md) is the fix, and `TestAJobDelaysOnlyItself` the test.
