# Reading lists in place of trails

## The problem

Trails (`trails.md`) were a map from each file to the next, in one catalog node's memory, with one leader. The second design
study showed what that costs. A million reads by loaders erased a trail in constant use. A file has one successor, so thirty
programs with one prefix cut each other's trail. Every follower got every stub from that one node, and then asked for every
block by name. Beside it, gathering ran outside any budget, and a loader that read 1/32 of a data set pulled 34 times that.

## The design

A list is an append-only array of block ids. There is one call, `Report`: "here is what I have just read". It finds the list
that the path lies on, appends what runs past its end, or starts a new list. Joining, leading, taking over and forking are all
that call. Followers get 4 bytes a block (a hash that leaves out the version), and the contents come as a feed (`feeds.md`).

| Choice | Other options, and why not |
|---|---|
| No fork edges. A program that leaves a list makes eight misses, and is found again by those | Edges need a rule for choosing a branch before the program has shown which it takes. The price is eight calls and one wasted window (12 of 94 GB in Mixed) |
| Matching by nearness: a block counts if it lies within 64 of the cursor | Pairs of successive files, as trails had, break with eight threads |
| One home node for reports, and any node for followers, which copies a list when asked for it | Independent lists on each node triple the packs, and a lone job may land on a node that hasn't its list. Pushing copies would also spread the loaders' lists, which nobody follows |
| Blocks, not files | It makes a library's unread tail cost nothing |
| Lists bring no cold files | It would need the follower's permissions for each block. An evicted list is replaced, so that burst costs what a first one does |

The policy moved to `reader/prefetch`, which does no I/O. Look-ahead, gathering, gathering of large files and gathering of
changed files became one rule, "fill a subtree", and the four turns at look-ahead went: a front spends its followers' budgets.

## What went wrong, in order

All on 128 mounts (16 four-core machines, 16 two-core stores, 50M files), one run each, with a trace of every wait.

1. **Large files were held back until a small one followed**, to keep a job's own data off the list. While the front waited
   for a cold 2 MB library, every follower gave up after 250 ms and asked the stores, and one ran off the list and became a
   front with an empty cache. The report now says which large file the front is reading.
2. **Mixed took 63 s, against 28 to 34 for the plain burst.** The stores were 87% busy: `feeds.md` has that part.
3. **Eight threads that all wait at the end of a list looked like eight strays.** Each such follower became a front and filled
   490 MB: 26 GB wasted. A read that waits is no longer a stray.
4. **"Stop where prefetches go unread" was a ban.** A view on the newer snapshot filled the changed files, later became a
   front, and could never fill that subtree again: 104 s for one worker. It is now a 16-fold price.
5. **A wait for a store was worth a fixed 1 MiB**, though it took 30 to 100 ms on busy stores. That front made hundreds of
   small fills before the large one. It is now worth a quarter of what the link would bring in that time.
6. **Followers that had gone on to stream kept following** what a front appended from its shuffled shard: 1,000 tiny packs
   each. They now stop after eight answers without a hit.
7. **A crawling front.** Followers earned 2 ms of patience for each hit, about what a front at a tenth of the speed costs, so
   they never left it: 42 s for one worker. Cutting the credit alone would send all followers to the stores together. Now a
   follower whose credit is gone offers to lead, and the home node takes one offer in 2 s.

With 2 fixed, Mixed was 46.7 s (median job 29.7), where the release had 57 of 128 workers not ready after 70 s. Fixes 4 to 7
came after that run.

## A wrong guess

That the front needs help to get a core. With its thread at nice -19 it passed the 20,000 files in 5.9 to 6.2 s, and without
in 5.0 to 6.0 s. It is bound by its own chain of wake-ups. Not kept.
