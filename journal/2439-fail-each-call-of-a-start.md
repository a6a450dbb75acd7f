# Fail each system call of a start

Status: current.
Subject: Fault tests and the checker.

## The problem

[2430](2430-a-passing-error-deleted-etcds-only-copies.md) and [2431](2431-a-passing-error-dropped-sound-stores.md) each took one failed call. A start makes about 600 on its files, and over 800 in a cluster. Many are inside etcd and Pebble, so reading our code cannot show that all are safe.

## Options

| How a call fails | Against it |
|---|---|
| A switch in `disk.FS` | It reaches neither etcd's files nor the identity. |
| `strace` | One more program to install, and it counts calls by thread. |
| **A seccomp filter that asks the test** | It needs Linux. |

## The tests

`TestALoneNodeOutlastsAnyFailedCallAtItsStart` and `TestAMajorityOutlastsAnyFailedCallAtItsStart` record the calls of a sound start, and draw some by a seed. Each fails once, in a start of its own from the same disks, on every node that has the last writes. The third of three is behind.
All then start cleanly. Every row must be there, and no node may have called a file damaged. The second test also names the two calls behind the bugs, and fails without their fixes.

## What they found

etcd's reader of the log panics if `fstat` fails, which ended the node with a stack trace. No data was lost. The member now turns that panic into an error, and the first test names the call.

We first shuffled the recorded calls. But their number varies with timing, so one seed drew other calls in each run. Each call is now ranked by a hash of itself and the seed.

CI draws only a few, since each takes two starts. The package's `doc.go` says how to try them all. Only a single failure is tried, and `mmap` and `fcntl` are not.
