# The kernel's entries lay outside the agent's cache (K20)

Traced by a tester of crowds, [in the soak](spent-allowance-loses-the-order.md): an agent with a cache of 256 MiB passed its bound, as `fusefs.Entries` could take 70 MiB
whatever `cache_size` was.

They now get an eighth of `cache_size`, up to 70 MiB, and the other caches get the rest. `TestEntriesKeepToASmallerSize` shows it. The soak wasn't run again.
