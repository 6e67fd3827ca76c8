# A waiting `mkdir` keeps others unkillable

What is left of [mkdir-makes-waiters-unkillable](mkdir-makes-waiters-unkillable.md), which a tester of the clients found. With the catalog nodes down, a `mkdir` holds its directory's lock, and a killed process behind it stays.
The kernel doesn't repeat that lookup after `ESTALE`. Answering it with `EROFS` was tried, and [gave wrong errors](anothers-kill-fails-a-mkdir.md). Script: `e2e/bugs/remaining/live-mkdir-keeps-waiters-unkillable.sh`.

Open.
