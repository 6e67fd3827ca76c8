# The journal

Each file here records one design decision: the problem, the options with their numbers, and the wrong guesses. Figures are those of their time;
[the manual](../docs/performance.md) has today's. [bugs/](bugs) has a file for each single bug, named after its script in `e2e/bugs`.

## The tree

| File | Decided |
|---|---|
| [catalog-diffs](catalog-diffs.md) | A diff looks up its changed keys as few times as it can, so that its cost follows the change |
| [catalog-cpu](catalog-cpu.md) | Inverse records are checked by a sum, not looked up |
| [bulk-reads](bulk-reads.md) | Diffs and seeds read Pebble's tables past its cache |
| [arriving-snapshots](arriving-snapshots.md) | Only an ingest that has returned is trusted |
| [fold-history](fold-history.md) | How to keep folds from slowing as the history grows |
| [diff-under-load](diff-under-load.md) | What to do about a large diff beside a burst |
| [transfer](transfer.md) | One stateless call makes every transfer |
| [catch-up](catch-up.md) | The leader passes segments on as they arrive |
| [listings](listings.md) | Listings are compressed pages, cached by the directory's version, and mirrors serve them too |
| [relayed-listings](relayed-listings.md) | In a crowd, stores pass the catalog nodes' pages on |
| [walks-ahead](walks-ahead.md) | The floor of the listing step; a walk is fetched ahead in its own direction |
| [holes](holes.md) | An entry lists its file's holes |
| [large-xattrs](large-xattrs.md) | Oversized xattrs are left out and give `EIO` |

## The source and its drivers

| File | Decided |
|---|---|
| [btrfs-diff](btrfs-diff.md) | The diff searches from the older snapshot's own transaction |
| [btrfs-snapshots-change](btrfs-snapshots-change.md) | A snapshot is offered only after a sync has let late writes land |
| [held-space](held-space.md) | What holds cost is counted from back references, not quota groups |
| [zfs-driver](zfs-driver.md) | Changed objects are read again by handle, with a send stream only for those in doubt |
| [directory-driver](directory-driver.md) | The driver keeps a manifest of each snapshot, and checksums of plain copies |
| [publishing](publishing.md) | That driver is told what is whole and newer. *It replaces the guessing in directory-driver and going-backwards* |
| [closed-folders-of-copies](closed-folders-of-copies.md) | A closed folder of copies guards them |
| [nested-subvolumes-and-mounts](nested-subvolumes-and-mounts.md) | They give `EIO`, unless they are excluded |
| [recheck-after-an-upgrade](recheck-after-an-upgrade.md) | An upgraded site compares its blocks with the source once |
| [upgrades-to-v4](upgrades-to-v4.md) | What has changed on disk since e58bbfc4, and the upgrades from each release |
| [going-backwards](going-backwards.md) | One guard, in the source, refuses an older snapshot |
| [source-recovery](source-recovery.md) | What is held at a start stays until the destination has listed its pins |
| [second-place](second-place.md) | The source refuses to run without a second place for its state |
| [source-packages](source-packages.md) | Serving, publishing, retention and recovery are packages, and drivers have one contract |
| [source-machines](source-machines.md) | Readers copy the taker's state, and a rename fences the taker |
| [cephfs](cephfs.md) | Snapshots are known alike through every mount, and only changed files are read |
| [command-driver](command-driver.md) | A site's program gives snapshots and changes, and audits find what it omits |
| [fresh](fresh.md) | A job waits for a snapshot from after its request, by the order of calls |
| [evacuation](evacuation.md) | Which holds are evacuated, and when the source measures again |
| [room-for-evacuation](room-for-evacuation.md) | An endangered pin gets one whole copy before any second |
| [witnessed-tries](witnessed-tries.md) | A try at evacuation is marked, and waits for one witness before the pin changes |
| [range-labels](range-labels.md) | A diff is searched once, and a block labelled by its range of snapshots |
| [echoes](echoes.md) | Evacuated versions share their equal blocks |
| [retention-at-size](retention-at-size.md) | A faster search, which holds go, the soak and an outage's resync |
| [holds-after-a-restore](holds-after-a-restore.md) | What the source keeps after a restore; the forecast of the catalogs' disks |
| [default-budget](default-budget.md) | By default, holds may take half of the room that the live tree leaves |
| [one-taker](one-taker.md) | The reigns' place keeps its identity, and holds are renewed beside a late release |

## Pins and catalog nodes

| File | Decided |
|---|---|
| [pins](pins.md) | Each change to a pin is one etcd transaction that compares values |
| [many-pins](many-pins.md) | A change to a pin costs the same at any number |
| [old-disks](old-disks.md) | A member of etcd never restarts in place |
| [head-without-witnesses](head-without-witnesses.md) | A head or a name is confirmed once most stores have it |
| [five-witnesses](five-witnesses.md) | At most five stores vote, on different racks |
| [witnesses](witnesses.md) | Stores keep a copy of the head. *Replaced by head-without-witnesses* |
| [claims](claims.md) | After a restore that nothing vouches for, a pin must be claimed |
| [hung-leader](hung-leader.md) | A leader whose disk hangs gives way |
| [no-reserves](no-reserves.md) | Stores don't keep the trees for the source |
| [users](users.md) | Each user has their own names and share |
| [certificates](certificates.md) | Workers share a key, and daemons reload theirs without a restart |
| [protocol-v3](protocol-v3.md) | The version is in every call's name, and only workers may use the earlier one |
| [protocol-v4](protocol-v4.md) | No earlier protocol is served |

## The link

| File | Decided |
|---|---|
| [link-scheduler](link-scheduler.md) | Windows that are sized from receipts keep the link full and its queue short |
| [link-loss](link-loss.md) | Loss puts a ceiling on the window |
| [link-limits](link-limits.md) | What limits the link on separate machines; a fold gives way to reads |
| [link-order](link-order.md) | Classes have steep weights, and each job and user an allowance |
| [stalled-fetches](stalled-fetches.md) | A store asks the source about overdue requests, and repeats those that have stalled |
| [compression](compression.md) | Blocks are sealed with zstd |
| [first-seconds](first-seconds.md) | A source that is short of cores uses a cheaper codec |
| [wire-cpu](wire-cpu.md) | How to cut gRPC's copies and system calls |
| [cold-streams](cold-streams.md) | Contents travel in direct calls, beside gRPC |
| [extents](extents.md) | Frames pass through a process in counted buffers; what a cold GB still costs |
| [windows-from-rate](windows-from-rate.md) | Windows follow the rate and the round trip |
| [copies-in-batches](copies-in-batches.md) | Copies of files that the stores have are made in batches |
| [identical-contents](identical-contents.md) | The source refers a copy to what it has sent before, and the store checks that by hash |
| [faster-links](faster-links.md) | One source process: its lock, its codecs and its disk's order |
| [reuse](reuse.md) | A store sends the old block's hash with its request |

## Stores

| File | Decided |
|---|---|
| [placement](placement.md) | Which stores have a block |
| [many-stores](many-stores.md) | Stores enrol in batches, and a heartbeat is answered with one |
| [store-disk](store-disk.md) | How a store writes and syncs its segments |
| [store-disks](store-disks.md) | A store has several disks, each whole by itself |
| [store-serving](store-serving.md) | How a store serves hot blocks and merges fetches |
| [library-caches](library-caches.md) | Plain caches come from a library; the store's hot cache doesn't |
| [fair-eviction](fair-eviction.md) | A scan displaces its own data |
| [keep](keep.md) | Stores ask the leader about marked blocks before evicting them, within one budget |
| [full-stores](full-stores.md) | A full store evicts nothing for a repair |
| [large-files](large-files.md) | Reads of a popular large file are spread over both copies |
| [route](route.md) | Readers have one route and one failure detector |
| [unseen-disks](unseen-disks.md) | A disk that can't be seen isn't an empty one |
| [parts-of-a-store](parts-of-a-store.md) | Background work is apart from the path of a read, and imports point one way |
| [overload](overload.md) | One heartbeat, one budget of repeats, a gate and credits. *It replaces the verdicts in route* |
| [slow-disks](slow-disks.md) | Finding a disk that lags its peers, at the stores and the catalog nodes |
| [compress-once](compress-once.md) | Stores keep the source's frames, and packs' codec follows the network |

## The burst

| File | Decided |
|---|---|
| [look-ahead](look-ahead.md) | A view fetches a subtree once it has waited about as long as that would take |
| [plans](plans.md) | One plan for each subtree, on a catalog node; why `warm` and `keep` keep their loops |
| [plans-in-turn](plans-in-turn.md), [one-front-takes](one-front-takes.md) | Large plans take turns, and one front takes a region |
| [starts-before-data](starts-before-data.md) | What Similar wastes; look-ahead on a ready job's data gives way to starts |
| [wake-ups](wake-ups.md) | Where a mount's CPU goes; a loader shares a core with its answers |
| [crowds](crowds.md) | Joints return, stores have few seats, and a popular file has one tree |
| [floor-of-a-mount](floor-of-a-mount.md) | A follower's profile beside its floor, and why its round trips stay |
| [cold-starts](cold-starts.md) | Libraries come whole, waits add to the budget, and a fill leaves out foreign files |
| [nearby-first](nearby-first.md) | A burst's timeline; a cold wait brings what lies around it, and a fill takes fewer long files |
| [reading-lists](reading-lists.md) | Fronts report their order, and the crowd follows it |
| [runners](runners.md) | A process goes ahead of the job and fills the kernel's caches; lists have names, and outlive updates. *Replaced by loader* |
| [loader](loader.md) | A process that opens nothing looks up names and pushes pages; marks; listening fronts |
| [pack-codecs](pack-codecs.md) | LZ4 in place of stride |
| [feeds](feeds.md) | Workers pass on packs that a store has signed |
| [joints](joints.md) | A large crowd gets each pack as one zstd stream; why a follower's CPU didn't fall. *Replaced by compress-once* |
| [stride](stride.md) | Where 60 mounts' CPU goes; a codec without branches, huge pages, and why pushing pages gains nothing. *Replaced by pack-codecs* |
| [turns](turns.md) | On full cores, some jobs are served at a lower priority |
| [overlap](overlap.md) | A crowd's front always has a runner, followers look up names while they wait, and turns are by view |
| [starved-crowds](starved-crowds.md) | Timeouts stretch when most nodes lag, so that overload adds little work |
| [ten-thousand](ten-thousand.md) | Whether the work of a site for each worker stays level up to 10,000 |
| [trails](trails.md) | A map from each file to the next. *Replaced by reading-lists* |
| [relays](relays.md), [fan-out](fan-out.md) | Relays among stores, and neighbours among workers. *Replaced by feeds and route* |

## Workers and jobs

| File | Decided |
|---|---|
| [one-read-path](one-read-path.md) | Reads, read-ahead, fills and feeds have one way into a view |
| [lean-mount](lean-mount.md) | The mount has its own FUSE loop |
| [fuse-requests](fuse-requests.md) | Which requests a file costs. *Its loop and lingering were replaced by lean-mount* |
| [follower-cpu](follower-cpu.md) | Fewer wake-ups in Go's runtime, and BLAKE3 for packs |
| [worker-disks](worker-disks.md) | A worker's disk has self-checking pages, and takes frames as they come |
| [pooled-disks](pooled-disks.md) | A reader asks a block's home, and itself fetches what that lacks |
| [loops](loops.md) | What a running job has used stays in a full cache |
| [agent-restarts](agent-restarts.md) | A keeper holds the mounts while no agent runs |
| [older-kernels](older-kernels.md) | What differs before Linux 6.9 |
| [views-for-users](views-for-users.md) | A helper with a file capability makes a user's mount namespace |
| [guards](guards.md) | The directories above a mount become an ACL of its top |
| [read-ahead](read-ahead.md), [columns-and-rows](columns-and-rows.md) | One policy of read-ahead, which learns the lengths of runs |
| [parts-and-streams](parts-and-streams.md) | Random readers get parts of blocks, and streams pass through reused memory |
| [stalled-read-ahead](stalled-read-ahead.md) | The oldest read-ahead fails once too many wait |
| [read-timeout](read-timeout.md) | What a timeout means on a mount. *Its clocks for page faults were replaced by failed-reads* |
| [failed-reads](failed-reads.md) | A reader whose error would be lost gets a signal, and its job fails |
| [writable-layers](writable-layers.md) | A job's writes go to an overlay that the agent owns |
| [results](results.md) | A shared directory is bound into a view |
| [many-jobs-on-a-worker](many-jobs-on-a-worker.md) | Views that end together share one look at the namespaces |
| [one-run-at-a-time](one-run-at-a-time.md) | A mark gives a kept directory to one run, and nothing is merged |
| [links-and-mappings-in-layers](links-and-mappings-in-layers.md) | A layer has an index for hard links, and fails a mapping of old bytes |
| [several-trees](several-trees.md) | Each tree of a job is a deployment of its own |
| [repeated-flags](repeated-flags.md) | A second value for a flag is refused |
| [telling-jobs](telling-jobs.md) | News of the source rides on a pin's renewals |
| [why-slow](why-slow.md) | A clock of waits gives the closing line, and a recorded job has its own view |
| [several-subtrees](several-subtrees.md) | One view prunes the directories that lead to them |
| [rerunning](rerunning.md) | A pin's own lifetime, and heirs of evacuated pins |
| [fleet](fleet.md) | Workers send pulses to one catalog node; a pause stops only the taking of snapshots |
| [slurm](slurm.md) | A job's first step makes its pin, and a sweep ends it |
| [queued-inputs](queued-inputs.md) | The sweep warms a held job's inputs, and then releases it |
| [input-queue](input-queue.md) | Waiting jobs' inputs cross in one queue, as rules of `keep` |
| [data-sets](data-sets.md), [orders](orders.md) | A shuffled epoch gets the link, by a plan or by the job's own order |
| [samples-of-files](samples-of-files.md) | Read-ahead learns where a job leaves its files |
| [estimate](estimate.md) | `estimate` and `evict` name files to the stores, not blocks |
| [status-and-verify](status-and-verify.md) | `status` asks every node at once |
| [saving-changes](saving-changes.md) | A layer saves only its job's changes, in the order of the jobs' ends. *Replaced by one-run-at-a-time* |
| [order-of-changes](order-of-changes.md) | Each change has a span, which fanotify narrows. Changes that differ and have no order fail the job. *Replaced by one-run-at-a-time* |

## Measuring and checking

| File | Has |
|---|---|
| [synthetic-model](synthetic-model.md) | A namespace with a history and no state |
| [burst-rules](burst-rules.md), [burst-trials](burst-trials.md) | How the benchmark is read, and how each run starts alike |
| [simulator](simulator.md) | What the simulator models, and how near it comes |
| [where-the-time-goes-e58bbfc4](where-the-time-goes-e58bbfc4.md), [with loaders](where-the-time-goes-with-loaders.md), [with plans](where-the-time-goes-with-plans.md), [with turns](where-the-time-goes-with-turns.md), [at the end](where-the-time-goes-at-the-end.md), [burst-timelines](burst-timelines.md) | The full storm: its limit, phases and tail |
| [the-first-through](the-first-through.md) | Why the storm's first workers are through so late: the cores, not the front |
| [storm](storm.md), [one-machine-starts](one-machine-starts.md), [streams](streams.md) | Timelines, rooflines and attempts |
| [slowest-requests](slowest-requests.md), [soak](soak.md), [levelling-off](levelling-off.md) | One fault at a time; a full link for half an hour; thousands of snapshots |
| [baseline](baseline.md), [first-release-figures](first-release-figures.md), [cost-of-the-fixes](cost-of-the-fixes.md), [peers](peers.md) | Earlier releases' figures, and the peers' |
| [promise-check](promise-check.md), [promise-record](promise-record.md) | Clients record, and a judge checks afterwards |
| [promises-with-all-features](promises-with-all-features.md) | The promises that their page lacked, and the record with the features in use together |
| [separate-machines](separate-machines.md) | Power cuts and other faults, with a machine for each role |
| [manual-against-promises](manual-against-promises.md), [remedies-followed](remedies-followed.md), [upstream-check](upstream-check.md) | The manual against the program, and the code against what it relies on |
| [all-scripts-again](all-scripts-again.md) | The runs of `e2e/bugs` after the redesigns, and why some scripts failed |
| [flaky-tests](flaky-tests.md) | Why tests failed by chance |
| [starved-tests](starved-tests.md) | What a starved machine showed in the product |
| [ci-in-half-an-hour](ci-in-half-an-hour.md) | Which tests have the race detector, and why all run in memory |
| [set-aside](set-aside.md) | What the unreleased work after ca881442 holds, and how to bring it back |
| [contradictions](contradictions.md) | The 34 places where the documents disagreed, and how each was settled |
| [exceptions](exceptions.md) | The harms that the documents admitted, and what became of each |
| [suspicions](suspicions.md) | What has become of each suspected bug |
