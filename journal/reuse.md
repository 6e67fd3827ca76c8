# Reusing blocks between versions of a file

A stub names a whole file's bytes, so 1 MB appended to a hydrated 1 GB file sent all 1,002 MB again. The target was 16 MB, with any driver.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| The driver lists changed extents in the catalog | Only btrfs can. The lists would have to be composed over skipped snapshots, and would add to every entry |
| The source compares the two versions and says "as in that one" | It has usually released the old snapshot by then |
| Name blocks by content | It changes placement and every stored frame, and costs a hash for every cold block of a burst |
| Ask the source for hashes, then for what differs | A second round trip, outside the link's fair queue |
| **The store sends the old block's hash with the request** (2be7d51) | |

The request takes its usual place in the source's queue, and the answer is a ticket in place of a frame. The store holds a copy of the old frame
with the new name and checksum meanwhile, inside the flight's window, so eviction can't take it between the question and the answer. It then lands
as any frame does. The hash is SHA-256: the 128-bit sum of `verify --contents` can be forged, and inode numbers pass between users.

## Finding the old version

A block's owner depends on its version, so the old block is on another store, and nobody tells the new owner the old stub. But its own index
sorts by inode number, and a large file has blocks on every store. So it looks there: 6.5 µs in an index of 200,000 blocks (`BenchmarkVersions`),
once in two seconds for each cold file over 1 MiB, and with no call to anyone. A store that has no block of the old version fetches its share.
By arithmetic, with two copies and 56 stores, that is at worst about 7 MB, for a file just over 64 MiB; with 256 stores, about 50 MB.

Newer versions count too. So evacuating an old version moves only what differs from a hydrated new one.

## Reclaiming

Stores dropped a dead version within a minute, usually before any job had asked for the new one. A timer would have guessed at when the next job comes.
Keeping only the newest dead version fails when a job has read just that one's header. So the rule is by block: one stays while the live file has a
block of that length at that offset, and no newer version's is hydrated. Nobody reads it, so eviction takes it in its turn. The price is that a file that was
rewritten whole leaves its old blocks until the new ones are read or the space is needed.

## Figures

`bench edits:100s`, one run: btrfs, 1 GB of random bytes, three stores, 60 ms. The machine had a load average of 100 to 300, so the times say little.

| Read | Link MB | Seconds |
|---|---|---|
| Cold | 1,001.8 | 4.9 |
| After 1 MB appended | 1.3 | 6.8 |
| After 1 MB patched | 1.4 | 6.5 |
| After all was rewritten | 1,002.8 | 6.0 |

Reuse saves the link, not the reader's time on an idle one: the source still reads every block, both ends hash it, and it is written again at the site.

A file that is replaced by a renamed copy has a new inode number on btrfs and ZFS, so only [its contents](identical-contents.md) can match it. Shifted contents would need a rolling hash.

## The property test

`internal/lab/reusetest` edits four files at random: appends, patches, writes through a mapping, truncations, punched and preallocated ranges, clones, renames, swaps, and
single bytes at blocks' edges. Between snapshots a real site reads parts of up to three pins, evicts, evacuates, or restarts its stores with the link cut. It reclaims all the time.
Every read comes from a new client, and every hole that a mount's `lseek` finds must be zeros. The truth is what the live files held.

It runs on btrfs, on ZFS, and on the `directory` driver with snapshots and with copies, each with roomy stores and with stores that hold about one snapshot. A history fails if nothing was
reused and reclaimed, or evicted. The synthetic source lists no holes; [the soak](soak.md) checks its appends.

```sh
go test ./internal/lab/reusetest -timeout 0 -args -seed 2 -histories 20 -rounds 40
```

Each of these planted faults fails the default run on btrfs:

| Planted fault | Seen as |
|---|---|
| The source confirms any digest | Wrong bytes |
| The digest leaves out a block's last 4 KiB | Wrong bytes. It passed until edits at blocks' edges were added |
| A reused block isn't written to disk | A read that waits, after the restart |
| A hole is a page too long | Data in a hole |
| A view doesn't clear a hole | Wrong bytes |
| Evacuation skips the first block after a hole | A failed read, after evacuation |
| Eviction and reclaiming drop evacuated blocks | The same |

The `directory` driver evacuates by free space, so the test shrinks the file system. Filling it with a large file, and deleting that, left btrfs refusing writes for a moment.
