# Listings that keep up with a burst

## The problem

In the full storm on 0640bcf, 1,500 mounts listed 125M entries as 7 GB, which is 56 bytes an entry. That filled the links of the three
catalog nodes, at about 290 MB/s each, and the step took 8.3 s at p99. The target is 3 s. Reading the code showed three more faults:

- Mounts sent the kernel only names, but still fetched every attribute.
- Lookups didn't count as use of what a call brought, so the budget fell to 256 entries while a job looked up the shared set.
- Pages were cached by snapshot, so every five minutes all were cold.

Unless marked, figures are from a shared 32-core machine under a load of 30 to 140. Bytes and calls repeat; CPU times swing by half.

## The roofline

For one of three nodes, with 42M entries to send. A model of the benchmark's draws (five seeds) gave 84M to 130M entries in all, of which
24M to 29M are distinct.

| Resource | Floor, and why | Now |
|---|---|---|
| Bytes | About 6.5 an entry, estimated: 3 of entropy in a name, 2 in an inode number, which `getdents` must give, and 1.5 for directories and links, which stay whole | 8.7: 365 MB, or 1.2 s of a 300 MB/s link |
| Node's CPU, cached | A copy of those bytes | 40 to 70 ns an entry. A page has only 35 entries on average, and costs a look-up in the cache |
| Node's CPU, cold | Pebble's seeks, blocks and steps, about half of it, on 9M entries | 660 to 930 ns an entry |
| Worker's CPU | Far below the kernel's and FUSE's | About 270 ns to unpack and 250 to cache and list, with the collector |
| Round trips | Entries over 32,768 | 9 for a share, of which 4 while the budget grows |

A cold entry's profile is flat: Pebble 45%, zstd 18%, the collector 11%, the page builder 5%.

We expected bytes to stay the limit. Once they were cut, it was the cold reads of the catalog.

## The page

| Form | Bytes an entry on a Debian `/usr` of 153,000 entries: names; all attributes |
|---|---|
| Shared prefixes and suffixes left out, no compression | 14.4; 22.8 |
| zstd for each page | 12.9; 18.3 |
| zstd for each large page, and for runs of small ones (kept) | 5.4; 8.9 |

Most directories are too small to compress alone. But a compressed reply can't be cached by directory, and two workers seldom ask for
quite the same. So small pages are cached plain, and a reply is cut into runs of about 32 KiB at pages that are picked by a hash. Replies
that overlap then share all but their first and last runs. A run's key is the list of its pages' serial numbers. A hash of the contents
would be shorter, but users choose file names, and a collision would be a wrong listing.

Names and numbers are separate zstd frames, so that each has its own Huffman table. The synthetic tree takes 8.7 and 20.0 bytes, since a
quarter of its names are digests and its times have random nanoseconds.

## Directory versions

| Way to know that a directory is the same in two snapshots | Verdict |
|---|---|
| Its mtime | Wrong: a change to a file's attributes doesn't touch it |
| A version stored with each directory | A new format, and a write for each changed directory in every diff |
| Seek in the catalog's log of changes | Right only while both snapshots are kept, and the older is usually reclaimed within a minute |
| A list of changed directories for each snapshot | Grows with time, and a search takes a step for each snapshot |
| A fixed table of hashed buckets with their last three changes, filled as a diff is written (kept) | One memory read, and at most a byte an entry. Sharing a bucket only makes a page cold |

The table is in memory only, as the cache is. `TestCachedPagesAreRightInEverySnapshot` keeps one cache through random diffs, scans,
abandoned batches, reclaiming, rollbacks and wipes, and compares every listing with a model. Of six faults that we put in on purpose, it
caught five within four histories. The sixth removed a guard against falling snapshot numbers, which on a second look wasn't needed.

The test missed a real fault. Whether an empty directory is one that the source couldn't read is in the directory's own entry, which its version
doesn't cover, and was at first cached with the page. Nothing but a directory's entries may be kept under its version.

Versions gain little in the benchmark, whose diff changes 6% of the files evenly and so touches most directories. They are for the usual
five minutes.

## What a call brings

The old call named the missed directory's unlisted siblings. A view now searches its cached pages for missing ones, outwards from the
miss. Each page remembers which subdirectories aren't complete. Without that, a walk larger than the cache would ask again for what it
had used.

Shuffled lookups defeat a rule that grows with hits, since there are few hits until most has come. So the budget grows with the rate of
misses, and a credit bounds the waste. The shared set's 44,000 entries in 4,000 directories come in 7 or 8 calls, none of them twice. A
walk of 407,000 entries in shuffled order takes 18 calls; with room for a fifth of them, 33 to 42 calls and up to 20% more entries.

The quiet rule is for streams. Each opens a file in another directory of its share every few seconds, and would otherwise fetch the
attributes of the whole share.

## Which node

| Entries that the nodes read from their catalogs, in the model | 3 nodes | 9 nodes |
|---|---|---|
| Each worker keeps to a node of its own | 40M to 48M | 56M to 70M |
| Each subtree has a node | 24M to 29M | 24M to 29M |

Without affinity, more nodes mostly repeat each other's work. With it alone, 1,500 workers that list one tree would all ask one node. So a
node says when a page has been sent a dozen times, which is about what a load costs, and those workers then spread out.

`BenchmarkCrowdOfListings` has 1,500 views list 43M entries of a 30M tree from three nodes. In two alternating runs each, the nodes loaded
560,000 and 586,000 pages without affinity, and 427,000 and 424,000 with it. That is a quarter less, where the model promised two fifths:
popular shares are still loaded everywhere.

With a quarter of the default cache, one node that served 28M entries of the 50M tree was as cold the second time as the first: 18.6 and
18.2 CPU-seconds. Pages now get half.

Large cold calls take turns, two for each core. That is by reasoning, not measurement: 500 runnable calls on 8 cores would put 0.6 s
before each step of a pin or a heartbeat, and a call that takes 2 s is repeated on another node, which is cold too.

## Mirrors

An etcd learner would have given a mirror the pins, but every learner is fed by the leader, and each restart here is a new member. A
mirror needs far less. The leader already tells its neighbours which snapshots every node should have, and a mirror follows that. If it
is wrong, it answers UNAVAILABLE and the worker asks elsewhere.

Mirrors don't take a diff from the leader as it arrives, as voters do, so that they can't slow the majority. Jobs on a brand-new snapshot
therefore use the voters for the length of one more transfer. Only voters say which contents are dead.

## Not done

- Starting a walk's next call early, and skipping a plain file's attributes, weren't timed by themselves: the shared machine's noise is
  larger than either. By the profiles, the first should save up to 1 µs of the 15 that `find -ls` takes for an entry, and the second a
  tenth of a cold entry.
- A node's cost for a cached page is mostly its cache's hashing and pointers. Caching whole runs by subtree would remove it.
- A worker doesn't share pages between its views of different snapshots.

## One huge directory

Measured on a busy 32-core AMD EPYC machine, before pages were compressed.

Fifty clients list one btrfs directory of 10 million entries at once. Through the library, beside 5,000 reads of the starts of large
files, they took 3.5 minutes; through one mount (`ls -f`), 3.7. No catalog node passed 790 MB of memory, no store 120 MB and no agent
290 MB. The source's first scan took 1.3 GB. `go test ./e2e -v -timeout 1h -run HugeDirectory -huge-entries 10000000` runs the
library's case.

## The rules as built

The manual leaves these sizes and constants out. [Later work](walks-ahead.md) changed those for walks, lookups and a node's turns.

| Detail | Who gets it | Bytes an entry: the benchmark's tree; a Debian `/usr` |
|---|---|---|
| All attributes | Lookups, `ls -l`, `du` and the Go client | 20; 8.9 |
| Of regular files, only names and inode numbers | A mount whose job touches none of what it lists | 8.7; 5.4 |

A node compresses each page once for all who ask, and small pages in runs. Calls that miss the same page share one read.

### What one call brings

Beside the page that the job waits for, a call brings missing pages near it, within the smallest subtree that has the job's last
three misses.

| Rule | Effect |
|---|---|
| The budget starts at 256 entries, and grows fourfold at each miss within a second of the last, up to 32,768 | A walk of 35,000 entries takes 9 calls. Shuffled lookups in 4,000 directories take 7 or 8 |
| It shrinks fourfold for each quiet second, and doesn't grow while lookups only descend one path | `stat` of one file brings little else |
| Calls spend a credit of 131,072 entries, and each entry that the job lists earns two back | Lookups all over a huge tree soon bring only 256 entries beside their own page |
| A job that lists with a budget of 4,096 or more gets its next call started early | A walk seldom waits |

### A catalog node's cache

Half of `node.catalog.cache_size` holds pages, at about 25 bytes an entry. A page is kept under its directory's version, so it
serves every snapshot in which that directory is the same. Changing any entry of a directory, even its attributes, makes all of
its pages cold. The cache starts empty after a restart. `farsnap_listing_loads_total` counts the misses.

Workers that walk the same subtree ask the same node, so that only one reads it. Once a dozen have, the rest spread over all nodes.
A node runs two large cold calls for each core. Others wait up to a second, and then get a short reply.

## A node's cost for an entry

With the pages described above.

On a shared 32-core AMD EPYC machine, from `go test ./internal/meta/listing -run '^$' -bench .`:

| A node's CPU for an entry | Names only | All attributes |
|---|---|---|
| Cached | 50 to 70 ns | 40 to 60 ns |
| Cold | 660 to 930 ns | 880 to 1,200 ns |
