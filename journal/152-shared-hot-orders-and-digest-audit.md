# Share the hot orders among all benchmark clients, and audit by digests

Status: current.

Each client alone writes its share of the orders. That is how it knows what to expect. Two things that
rested on it fail with hundreds of clients. Both were found by arithmetic.

## There was no hot order

The busiest order should get 0.5% of the requests. One client of 400 sends 0.25%. The code silently clamped
its popularity distribution: there would have been 400 orders at about 0.03%, each reached through one
gateway.

| Option | |
|---|---|
| Give the owners of hot orders more traffic | The first would send several times a client's rate, through one gateway. Its machine would be the limit. |
| All read a hot order, and its owner writes it | The owner sends about twice the writes of the others. No two gateways ever contend for a row. |
| All read and write the hot orders: **kept** | The load is right. Less can be checked. |

With more than eight clients, the top order of each share is common to all clients. With 400 that is a fifth of
the requests by key. The busiest order that is left to one client has some 5% of that client's requests.

A client cannot know another's writes, and machines share no clock. But each client sets a common order's
buyer only to ids that equal its own number, modulo the number of clients. So it knows its own writes when
it reads them, and catches one that it has since overwritten. In the audit, all clients read all common
orders, so the last buyer is checked by whoever wrote it. The status of a common order is not checked: it
has only eight values. `ledgerline torture` is what checks contended rows in full.

## The audit was 400 scans of 800 shards

Each client asked for `seller_id % parts = part`. That reads the whole table: 120 billion rows in all.

| Option | |
|---|---|
| Each client reads a range of keys | Every row is read once, but it is still 320,000 scans, and 45 GB between machines. |
| Each client reads the shards beside it | Needs SQL that sees only part of a table. We did not want that in the product. |
| Read only the orders that were written | Misses a lost row that nobody touched. |
| Compare digests: **kept** | One aggregate, and no rows sent. |

A client computes the count and the sum of CRC-32C that its share must have. It reads by key only the orders
that it cannot predict: common ones, and those with a write that overlapped another or was never answered.
The shards compute the same sum over every column. If the totals differ, a grouped query names the shares.
It does not name the order.

Indexes are compared with the table by the same aggregate, with the plan confirmed. That trusts the
server's `sum`, but not its index code. It would not see an entry on the wrong shard; `check_index` does.

On six two-core VMs with 4.7 million rows, the table and two indexes took 6 s. That is the density of the
large run, 750,000 rows a machine. It was measured with the grouped query, which then came first.
