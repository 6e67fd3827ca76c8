# Disk images give an older snapshot

Shown by the tester of suspected bugs. Images of every disk [can't be told from a blackout](../claims.md#why-disk-images-have-no-full-fix).

Open.
