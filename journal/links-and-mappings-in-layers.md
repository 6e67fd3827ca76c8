# Hard links, mappings and xattrs in a layer

overlayfs copies a file up at its first change. The file's other names, and its mappings, stay with the view's. Both had been called unfixable.

## Mappings

**The problem.** A descriptor from before the copy-up still maps the old file. A read-only SQLite connection missed a commit, and exited with 0.

The copy-up was taken for the last moment at which the view is asked anything. But a fault asks too, once the pages are gone. So the view drops them at the copy-up, and fails later faults. Shipping that took:

- **A view for each writable job,** so that no other job brings the pages back. The price is that two such jobs on a worker share the agent's cache, but not the kernel's.
- **Failing every cached read** but one that overlayfs makes itself. Failing only faults would let `madvise` fill the cache. The save compares files by direct reads, and the loader skips copied files.
- **A list in `/run`,** for the next agent.

| After a copy-up that writes nothing, as for `chmod` or `touch` | Verdict |
|---|---|
| Fail no fault | A later write isn't seen by the view, so `chmod u+w` and then a write gives old bytes |
| Fail all | Kills a running program that is renamed. By reading, also git, which maps a pack after it has set its time |
| Fail those of shared mappings | Chosen. A private mapping can still miss a later write |
| A lease on the copy, to learn of that write | Not built: the agent would have to open files of its own view |

## Hard links

**The problem.** A change was refused, which hit every conda tree. `index=on` shows it under all names, but finds a copy's original by its handle, and FUSE gives `ESTALE` for the nameless entry.

| Against `ESTALE` | Verdict |
|---|---|
| Hold a descriptor for each copy-up | It works, but needs up to two million, in a process that outlives agents |
| Refuse the handle | overlayfs then does without the original. That is right for a file with one name |
| Have a process look a name up first, when the handle is asked for | Chosen for files with several. Nothing is held, and a failure costs only the inode's number |

The upper directory has only the names that the job has used, and a changed file may have none there. `DIR` needs them all, also after a reboot, when there is no view to ask.
So the view adds an xattr with the names to each such copy-up, and overlayfs stores it with the copy. `DIR` stays a plain tree.

**The price.** With an index, removing one name of a file copies it up, to count the rest. `metacopy=on` would spare the contents, but then the view wouldn't hear of the later write, which brings old mappings back.
The copy in therefore runs on a first mount without the index, so an existing `DIR` that has removed a large tree needs no more room than before. A name removed that way still counts in the others' links.

**A wrong guess.** The first version took directories' names from the mount's cache of entries, which has none, and so kept files at the wrong paths. The comparison with a plain directory showed it at once.

## The cost of a copy-up

Each one looked for mappings in every process of the machine. That had gone unnoticed while few files were copied, and now `rm -r` of a conda tree copies all of them. Since a missed mapping fails loudly anyway, the job's processes are now remembered.
These are single runs on three cores of a machine with 600 processes and a load near 100, for files of 4 KiB, in milliseconds a file:

| | e58bbfc4 | Looking at new processes each time | Listing processes a tenth of the time at most |
|---|---|---|---|
| `chmod`, without `DIR` | | 4.3 | 1.6 |
| `chmod`, with `DIR` | 20 | 7.7 | |
| `rm` of a hard-linked file, without `DIR` | | 5.1 | 2.9 |
| The same with `DIR` | 0.3 | 13 | 7.8 |

A quarter of the last is overlayfs's `fsync` of each copy, and most of the rest the view's answer, which asks a catalog node for the names.

## xattrs

`user.*` xattrs are copied both ways. Failing a job because `DIR` can't store them would break jobs that work today, since a copy-up brings the snapshot's along. So those go in the manifest, as do the ones of a directory from which a job has removed some.

## Tests that were changed

The cases of `TestALayerAnswersAsTheSourceWould` that expected a hard link's refusal became `TestHardLinkedFiles`. `chmod-parts-hard-links` and `chroot-parts-hard-links` no longer accept a refusal.
`later-mapping-misses-the-jobs-own-write` accepts the job's failure, with its reason.
