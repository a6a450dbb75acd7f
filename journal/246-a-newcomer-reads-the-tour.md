# Have a newcomer explain the design back, and rename what they had to guess

Status: current.

## The problem

The authors of a name cannot tell whether it is clear. After the rename to standard terms, a search found none of the old private words, but that shows only that they are gone.

## The check

A reader who had seen neither code nor documents read the tour and five packages: `txn`, `shard`, `change`, `backfill` and `lease`. They then explained a multi-shard commit and a unique build back, and both explanations were right.
They listed 19 words with more than one meaning, 11 terms that they had to guess, 14 comments that they had to read twice or that a mechanical rename had garbled, and 4 statements of the tour that the code contradicts.

## What we had got wrong

- We had looked for metaphors, and most of what remained was ordinary words with two meanings: *step*, *job*, *owner*, *final*, *probe* and *term*.
- The tour said that an attempt is committed exactly when every participant has prepared. That is the textbook rule, and it has been untrue here since a gateway can withdraw a prepare ([85](085-withdraw-a-prepare.md)).

The tour, the names and the comments were corrected. A word that is part of a stored format was defined where it is used, and not renamed. Nobody has read the corrected text afresh.
