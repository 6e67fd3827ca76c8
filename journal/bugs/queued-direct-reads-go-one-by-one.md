# Queued direct reads go one by one

Open. The mount doesn't ask for `CAP_ASYNC_DIO`, so the kernel makes `io_submit` wait for each read. [Cold starts](../cold-starts.md#the-cliffs) says what that flag would break, and what a fix needs.

The first script timed 256 cold reads, which a larger fill could have made pass. This one cuts the link, and asks only whether a hydrated read gets past a cold one.

## A second try

With the flag, 65,535 background slots, and stalled read-ahead still shed from 512 on, this script and `clients/stalled-read-ahead-takes-all-slots.sh` both held. It wasn't kept:

- With the link cut, `dd iflag=direct` was still in `fuse_direct_IO` 4 s after `SIGKILL`. Today it dies. `watchForDeaf` and the keeper's `freeDeaf` could learn to fail such a read, but not while the agent is paused.
- Each waiting request keeps a worker, with 140 KB or more. So any user of a shared mount could make the agent take 9 GB. With fewer slots, that user's queued cold reads would hold up everyone's hydrated ones.

Waiting requests that keep no worker come first.
