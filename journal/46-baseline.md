# The baseline

The commit whose subject starts with `baseline:` is the first on which we did the whole
Tallow run: load, traffic, the buyer index, the drop, and the audit. Nothing had been
tuned. Later work is measured against it.
