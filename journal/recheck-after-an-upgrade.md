# An upgrade rechecks by itself

**Problem.** d25255d could store wrong blocks (`nodatacow` files, images) and miss ZFS ACLs. c593eaaa stopped that, but left what was there until somebody ran `verify`.
Nothing records whether they did, so every site without a record is rechecked.

## Blocks

| Option | On the link | Verdict |
|---|---|---|
| Drop all hydrated blocks, or scan in full for new stubs | Everything again | Too costly, and dropping loses evacuated data |
| Serve no block before its check | Hashes | Hydrated reads would wait for the link |
| **Compare in the background, as `verify --contents` does** | 56 bytes for each copy of a block of up to 256 KiB | Chosen |

In `upgrade/wrong-blocks-outlast-the-upgrade`, with 32 MiB on each of two stores, the link's counters rose by 0.5 MB in all, which includes both sites connecting again.

One cursor for each store wasn't enough. This release also moves copies between machines, so a wrong block can land behind another store's cursor.
A store that replaces a block therefore has all others recheck that stretch of ids. That ends when nobody finds any. Blocks of which the source is in doubt are tried again, with a growing rest.

**Costs.** The source reads every hydrated block once for each copy, whatever the driver. Jobs can read a wrong block until its turn, and agents may cache it.
A block that the source no longer holds can't be checked. One that is copied [takes its doubt along](bugs/retirement-skips-the-recheck.md).

## Attributes

| Option | Verdict |
|---|---|
| `verify --listing` in the background | Its repair is a full scan, after which every file crosses again |
| Read all attributes in the first diff, as after a change of `acltype` | Nearly no code, but a large tree gets no snapshot for hours |
| **Two million more files with each diff** | Chosen. 800 million take 400 snapshots, or 33 hours at five minutes. I didn't time a slice on real disks |

A diff from a snapshot older than the last slice would bring stale entries back, so it begins the recheck again.

## Second reading

A site of c593eaaa with 21,000 hydrated files was upgraded after one pinned copy had been deleted, and a file altered in the others. A store was killed during its pass, and went on where it was.
Both jobs still read their old bytes. The altered file keeps the stores `rechecking`, with a problem in `status`, for as long as its snapshot is held.

One lab on four shared cores, with `read_rate` at 30 MB/s and every byte compared. Real disks, and a recheck with no cap, weren't timed.

| Read | During the recheck | After it |
|---|---|---|
| 30 MiB, cold | 1,038, 1,034 and 1,167 ms | 1,037, 1,034 and 1,036 ms |
| 300 MiB, hydrated | 430 ms | 533 ms |

So the recheck has a cap of its own, and the source may read at twice `read_rate`.

Forty files that c593eaaa had evacuated all read after the recheck, with the link cut. The store's test fails if the other stores aren't told, and the source's if no diff rechecks.
