# The manual against its promises

A reading of the manual at d25255d found 21 contradictions (C), and 33 places where it promised less than the project set out to do (A). After the fixes, each was
settled by reading the code, the fixes' entries and their tests' names. No fault was run again for this. *Open* means that the promise stands and the program falls short of it.

## Contradictions

| | What disagreed | What became of it |
|---|---|---|
| C1 | A peer of another protocol is refused by name, or gives `EIO` | Both, for an agent of 0.1.0, which can't be changed. [`status` now names it](bugs/old-agent-gives-eio.md), and later readers wait. failures.md has the row |
| C2 | The only causes of a failed call | The sentence stays, for the check's faults. failures.md has one table of all errors, each with why it can't wait. A passing error at the source is no longer one |
| C3 | A call may fail while a store's disk is full | The excuse [is gone](bugs/checker-hid-faults.md), from the promise and the checker |
| C4 | No older pin, or only while a witness is left | The strong promise is back. Open for [images of whole disks](bugs/disk-images-hide-a-restore.md) |
| C5 | An acknowledged snapshot and a live pin outlast the catalog nodes | Kept, [by the stores' copies](head-without-witnesses.md). Open if `source.dir` is lost too (A8) |
| C6 | A lost store costs no hydrated block, or its last 10 s | The promise stays, and [readers now wait for the second copy](bugs/lost-disk-costs-fresh-fetches.md). Retirement [is fixed](bugs/retire-into-full-stores.md) |
| C7 | Time never releases a hold, but pins lapse | "Silence and time never release one" went. A lapse is the destination's word, and a destination's silence releases nothing. Without lapses a destroyed worker would hold a snapshot for ever |
| C8 | An outage adds one hold, or four | One. Restarts of the source are another fault, and retention.md says why each can add more |
| C9 | An ended name never gives a newer tree | [Fixed](bugs/ended-name-after-wipe.md) for a restore or wipe. Open past 200,000 names. pins.md now also says that Slurm's are freed, and why |
| C10 | No scan after the first, but `directory` walks | architecture.md and failures.md now name the drivers. A file system without diffs can only be walked |
| C11 | An edit to a hold costs only its files, or a full listing | drivers.md is true: only those files fail, and the next snapshot may be listed in full. The other sentence is in an earlier release's changelog |
| C12 | Mirrors and voters | 256 and six, both in limits.md. "Any number" is in an earlier release's changelog |
| C13 | Input past each limit is refused | limits.md now says which waits, and which a burst can pass |
| C14 | All traffic is TLS | security.md names the two exceptions, neither on by default: the status page, and the benchmark's coordination |
| C15 | A store can't make pins, but hands them back | security.md gives a store that right after a restart of all catalog nodes, and says that a worker can hold up pins. [Another set-up's pins](bugs/foreign-pins-drop-a-pinned-tree.md) no longer displace any |
| C16 | Only opened files cross, but evacuation fetches others | The promise now names evacuation. It can't be kept then: the source would fill, or a pin's files be lost |
| C17 | A read waits for ever, or 30 minutes under Slurm | jobs.md and start.md give Slurm's default, and slurm.md its reason |
| C18 | A named pin lasts until `unpin`, or lapses | "Until `unpin` or a lapse" |
| C19 | Where ZFS keeps the list of destinations | In the pool. formats/source.md agrees |
| C20 | Twice the bytes, or more for small reads | reading.md is true, since the link carries whole blocks. The other sentence is in an earlier release's changelog |
| C21 | All is well in two minutes | The promise stays. The five minutes pass while a store is still down. `restart-…` pins and the lifetime without releases stop no job, and end by themselves, though `status` lists the latter as a problem |

## Caveats

| | The caveat | What became of it |
|---|---|---|
| A1 | A late xattr on encrypted ZFS | [Fixed](bugs/k7.md), and deleted |
| A2 | Nested file systems are empty, and locked children give `EIO` | Stays: the file system's snapshot lacks them too. `status` names each |
| A3 | Attributes differ | Stays, with reasons. Omitted xattrs give errors, NFSv4 ACLs fail closed, and scratch is the operator's choice. Open: owners show as `nobody` where no privilege can be gained, and an ACL of over 511 entries gives `E2BIG` |
| A4 | `directory` trusts read-only mounts, and times | [Fixed](bugs/stalled-rsync-is-published.md): a copy must be renamed, and CephFS and images are checksummed. Open for [a copy that fails unwatched](bugs/failed-copy-passes-while-the-source-is-down.md) |
| A5 | A late worker gets a newer tree | Fixed for a restore. `farsnap pin NAME` is the user's word. Open past 200,000 names, and with every store's copy lost too |
| A6 | Joining an old pin gives an old tree | Stays: a job's workers must see one tree. pins.md says so |
| A7 | A restore goes unnoticed | [Fixed](bugs/restore-of-combined-nodes.md) for copies of files. Open for images of whole disks |
| A8 | Losing both catalogs repeats numbers and loses pins | [Fixed](bugs/source-and-catalogs-lost.md) in the main. Open: evacuated pins and those of `directory` end, and [running views fail some files](bugs/relisted-tree-fails-known-files.md). `dismiss` is the operator's word |
| A9 | Wrong blocks of `nodatacow` files | [Fixed](bugs/stalled-direct-write.md). What earlier releases stored needs `verify --contents`, as the changelog says |
| A10 | `verify` allows for differences | Stays: it is there for bad hardware and earlier bugs |
| A11 | A stolen node is trusted | Stays: the source signs neither tree nor blocks. security.md says so |
| A12 | Durable means on a majority | Stronger: most stores have the head and the names too. `--dead` is the operator's word |
| A13 | The tree crosses backwards; segments aren't synced | Stays: the destination has the only other catalog, and a segment can be fetched again |
| A14 | Stores evict | Stays, as disks are finite. A `warm` that pushes out its own start [now fails](bugs/warm-pushes-out-its-own-start.md) |
| A15 | A lost disk costs blocks | Fixed for the last 10 s (C6). A repair into full stores could only evict other blocks. `copies = 1` is the operator's choice |
| A16 | Unchanged files go cold | Stays: without a common snapshot nothing shows that they are unchanged. It costs time only |
| A17 | New views need a majority, and after a restart all | Stays: the absent node may have the only newest head. Each wait has its way out in failures.md |
| A18 | One foreign directory stops all pins | [Fixed](bugs/earlier-set-up-ends-a-live-pin.md): the source numbers above it, and its pins displace none. With the link down, new pins still wait for `dismiss`, since it looks like a restore |
| A19 | Views are refused or end | Stays: options, bounds and the kernel's limits |
| A20 | Bytes that nobody read | Stays: asked for, within a budget, or C16 |
| A21 | "Within minutes" leaves out the first scan | Stays: the disks and the link bound it |
| A22 | Lower classes get a small share | The long reads [have a fix](bugs/spent-allowance-loses-the-order.md), but the soak wasn't run again. Open: streams get a few percent of a slow link for their first 30 s |
| A23 | Pins lapse | Stays (C7). The operator sets the lifetime |
| A24 | With the link down the source can fill | Stays: the bytes have nowhere to go. Open: the default budget assumes that evacuation makes up to 50 MB/s, so a slower link can let the source fill |
| A25 | Breaking holds hurts jobs | Stays: the operator's word, and off by default |
| A26 | Evacuated data is only on two disks | Stays: the source has let it go. The share leaves room for cold reads |
| A27 | The `directory` driver's holds | [`hold_budget`](bugs/hold-budget-stops-evacuation.md) and [the leak](bugs/lost-state-leaks-holds.md) are fixed. It can't hold without commands, as the snapshots are the site's. Open: lost state needs `takeover` if 0.1.0 adopted all of a destination's snapshots |
| A28 | `directory` walks the tree | Stays (C10) |
| A29 | After 30 days the whole tree is sent | Stays: it bounds the source's catalog |
| A30 | Full scans | Stays: each case has nothing to compare with |
| A31 | Replication stops for `takeover` | Stays, and [is stricter](bugs/old-source-takes-over-unasked.md): it may be the wrong source. Open: a destination that was ahead waits for the others' pins |
| A32 | Figures are extrapolated | Stays, and sizing.md says so |
| A33 | What is untested | Stays, and each page says so. `e2e/bugs` has mirrors, takeovers and Slurm |
