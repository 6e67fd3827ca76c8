# Runners, and lists with names

## The problem

A job on a mount waits for the agent 3.2 times a file: a failed lookup, a lookup and a read. On an idle virtual machine each wait wakes two halted cores, so the
burst's 20,000 files took 6.2 s from a feed, and 0.4 s from the kernel's cache. Making one wait cheaper had failed twice (`lean-mount.md`). So somebody else must make
those requests, several at once, before the job does.

"Quiet" is a 32-core virtual machine that ran nothing else. "The reader" is a C program with the burst's calls and no checks, under `farsnap run`, with empty agents.

## The design

A view looks up its list's names in its own snapshot, and sends a runner for those whose blocks this machine has. The runner's requests go to `view.Ahead`, which never
waits and tells no policy.

**The hard part is that the agent then no longer sees the job.** Windows, budgets, strays and a front's reports all need its reads, in order.

| Option | Verdict |
|---|---|
| Leave one file in 256 for the job to ask for | Gives a follower's place, but no front's order. Every policy would need a second way in |
| Names that expire at once | The job still makes two requests of the three |
| fanotify with descriptors | A queued event holds the job's mount, so `umount` can fail. Closing one takes an inode's lock, which a job may hold while it waits for the agent |
| fanotify with file handles | Can't mark a whole FUSE mount, which has no fsid |
| **inotify's `IN_ACCESS`, on each directory** | Chosen. It holds no mount, and `fadvise` makes no event. The view drains it before each of the job's own requests, so the order is exact, and replays the files as reads. No policy changed |

The first four were reasoned, not built. An event has no offset, so a listed block of an open library counts as read once the job has come as far along the list. A front's runner reads
only files of up to 1 MiB, or its list would have blocks that nobody reads.

| Choice | Why |
|---|---|
| The user is that of a thread which is reading | It suits a `mount` that others read, and a restart, and adds nothing to the agent's record. A watch needs the right to list, so a runner reads only where its user may list |
| It enters by a file handle on the master mount | It keeps no user's mount busy. A `mount`'s master shows only an anchor, so no path would do |
| It stays in the agent's cgroup | In the job's it would count against limits on memory and tasks, and keep a container's cgroup from being removed |
| It ends if a call takes 2 to 4 s | A job that waits behind its lookup can't be killed while the agent is paused |
| Its requests are refused only while the thread is still its own, or gone | Ids are reused, and a job must never get the refusal |

## Each change by itself

The reader on quiet, five mounts unless stated, one or two runs each. CPU is one agent's.

| | Seconds | CPU-s |
|---|---|---|
| No runner | 6.2 | 3.8 |
| **Runner, 8 threads** | 1.5, 1.6 | 4.8 |
| That, one mount | 1.0, 1.0 | 5.5 |
| 2 threads; 4; 16 | 3.8, 4.1; 2.8, 2.1; 2.1, 1.5 | 6.1; 6.2; 4.5 |
| At most 2 workers in the agent; 4 | 1.8, 1.8; 2.3, 1.5 | 4.1; 4.4 |
| 4 workers that poll for 300 µs | 1.6, 1.6, 1.6, 2.3 | 4.8 |
| 16 threads bound to two cores | 3.0, 1.5 | 4.8 |
| Agent and runner bound to 6 cores; 4 | 1.7, 1.8; 3.7, 3.2 | 5.0; 4.7 |
| A front on hydrated files: no runner; a runner; that with polling | 5.9; 3.9; 3.9 | 5.3; 9.9; 9.3 |

None of the last five rows' bindings or pollings was kept. By the profile, waking threads and the device's lock take about twice what zstd does.

- **Fewer threads cost more CPU**, since each request then wakes a halted core. We had guessed the opposite, and gave up threads until a tenth of the cores idled. Again then took 3.8 to 4.3 s.
- **Changed files** cost that run 0.8 s: eight cold reads in turn, until a fill had earned its price. The names show all of them at once, so the view now fetches those as it maps the list.
- **Listing short directories** in place of lookups took 43,700 lookups to 25,700.
- **Habits.** A front's runner left it one failed lookup a file, and its pass after the fill took 3.4 s. The view now learns what the job tries before most of its files, such as the name with
  another ending, and the runner tries the same. That fits the burst and Perl. It gains a Python front nothing, since Python lists directories.
- **Code.** Importing PyTorch touches 500 blocks of libraries in a row, which a list dropped as the job's own data. The job made 1,050 requests and 114 calls to stores beside its runner. ELF files now have no limit,
  and it makes 57 requests. A rule by names (`.so`) came first, and missed programs such as `cc1plus`.
- **`procfs.Stat`**, 20 times a second, was 8.5% of agents' CPU on full cores. We now parse the few lines ourselves, and look less often while cores stay full.

`import torch, datasets`, hydrated, on four cores of a shared machine: 3.3 to 3.4 s without a runner and 2.9 with, against 2.1 locally. With the last three changes, 2.7 to 2.8 against 2.3.

## Names

Each path is coded against the one before, and a segment's are deflated: 216 KB for the burst's 20,900 blocks and 20,200 failed lookups. Only a view that has a runner fetches them.
zstd gave 242 KB, and its pooled coders have channels that broke the simulator's tests.

To outlive an update, a follower could translate the names itself. But packs would still have the old blocks, so every worker would ask the stores for the new. Instead the home node, which has the tree,
*renews* the list once when a report matches it by names with newer contents. Feeds then work unchanged, for the Go client too. Lists of format 1 gain their names, but no failed lookups, in the same way.

## Left

- Python's `isatty` makes an ioctl for each file, 2,267 in that import, and FUSE can't cache its refusal.
- An overlay asks for an xattr of each file, so a `--writable` job still makes one request a file. A runner would have to go through the layer, and let go before that ends.
  We believe that Linux before 6.7 doesn't report reads through an overlay, so there such a view has no runner. Only 7.3 was run.
- A renewed list whose new files are cold is left like an evicted one. With look-ahead its names could hydrate just those.
- Files that a runner has read stay silent after its agent restarts, or after 30 s without news.
