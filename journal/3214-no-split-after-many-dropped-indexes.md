# No shard could be split after 20,000 dropped indexes

Status: current.
Subject: Placement and leadership (bug).

An independent check truncated a table of 50 indexes 400 times. Every split was then rolled back, and stopped its shard for five seconds first.

A shard remembers each index that it has removed, and a child inherits the list. It applied the entries one by one, and each copied the whole map. That was quadratic, and ran while the parent was sealed.

A child now copies the map once. The list itself still grows by a few bytes for each dropped index.

Test: `TestAChildInheritsManyDroppedIndexesWithLittleWork`.
