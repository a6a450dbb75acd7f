# Build the console on the system views, in plain JavaScript

Status: current.

The console runs a fixed list of queries through SQL sessions inside the node. So it cannot show anything that a script cannot also read, and it needed no second path to the jobs or the shards.
What it lacked became a view: `ledgerline.job_shards`. A build's owner writes one letter for each shard into the progress record that it already keeps in etcd, which is 800 bytes at 800 shards.

A framework would have needed a build step, or a vendored bundle larger than the page. The page is instead drawn anew from the polled state, and twelve lines copy the differences into the document, so that a click is not lost to a refresh.
Nothing is ever parsed as HTML, and the browser test has a table whose name is an `<img>` tag.

## The p99 over time

The browser could have polled `/metrics`. But then the chart would be empty when someone opens the console because a build has begun to hurt, which is when they need the time before it.
Those buckets also double in width, and the question is whether the p99 has risen by half. So each node keeps ten minutes of one-second histograms, with four buckets to a doubling, in 390 KB.
The serving node adds up those of at most 16 nodes before it takes the quantile. A mean of the nodes' own p99s would hide one slow node.
The axis was linear at first. In the first real screenshot one bad second flattened all the others into a line, so it is logarithmic.
