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
| Only its effective id is the user's | With the real id too, its 14 threads counted against `ulimit -u`, and a job with 8 to spare failed to fork. Its user could also stop it, and it then outlived a killed agent for good |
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

No bound on workers, binding or polling was kept. By the profile, waking threads and the device's lock take about twice what zstd does.

- **Fewer threads cost more CPU**, since each request then wakes a halted core. We had guessed the opposite.
- **Changed files** cost Again 0.8 to 1.7 s: eight or more cold reads in turn, until a fill had earned its price. The view now fetches them all as it maps the list, and waits 0.4 to 0.9 s.
- **Listing short directories** in place of lookups took 43,700 lookups to 25,700.
- **Habits.** A front's runner left it one failed lookup a file, and its pass after the fill took 3.4 s. The view now learns what the job tries before most of its files, such as the name with
  another ending, and the runner tries the same. A first run took 4.8 and 5.1 s, against 6.4 without. **That gain rests on the burst's regular lookups.** Perl's should fit too, untimed.
  A Python front gains nothing, since it lists directories.
- **Code.** Importing PyTorch touches 500 blocks of libraries in a row, which a list dropped as the job's own data. The job made 1,050 requests and 114 calls to stores beside its runner. ELF files now have no limit,
  and it makes 57 requests. A rule by names (`.so`) came first, and missed programs such as `cc1plus`.
- **`procfs.Stat`**, 20 times a second, was 8.5% of agents' CPU on full cores. We now parse the few lines ourselves, and look less often while cores stay full.

`import torch, datasets`, hydrated, on four cores of a shared machine: 3.3 to 3.4 s without a runner and 2.9 with, against 2.1 locally. With the last three changes, 2.7 to 2.8 against 2.3.

## The bursts

Job p99 on quiet, every run. Again had 20,000 other reads between its bursts, and not a million.

| | 5 mounts, first | Again | 60 mounts |
|---|---|---|---|
| No runners | 17.2, 9.3, 8.6 | 7.1, 8.0, 7.2 | 16.4, 16.4, 15.5 |
| The first runners | 7.2, 7.8, 6.9 | 3.8, 3.8, 4.3 | |
| With the changes above, on a starved host with untouched memory | 13.1 | | 41.5 |
| Those, starting only with a fifth of the cores spare | 4.8, 5.1 | 3.6, 3.6, 3.7 | 21.3, 21.1 |
| **And once stopped, only when a fifth has been spare on average** | 5.3, 5.2 | 4.2, 4.3 | 24.1, 16.4 |
| That with eight threads whatever the load | 5.0 | 3.7 | |
| Target | 4 | 1.5 | No worse |

Three more runs on the starved host printed only their traces, and were as slow. The 17.2 and the 24.1 were a machine's first burst, and its cores waited 31 s for the host's. In the latter, runners
read a fifth of the bytes, and in the 16.4 a hundredth. So **that runners cost 60 mounts nothing is not shown**. A wider window of packs gained nothing.

**Idle cores aren't spare in a crowd that waits for its front.** Runners took each such moment, their jobs caught up and waited again, and the front starved. That cost 150 CPU-seconds. The rule that stops this costs Again 0.6 s.

**That rule wasn't enough.** Beside c593eaaa on quiet, 60 mounts took 19.8, 19.5 and 15.9 s against 16.4, 18.8 and 16.4, with a CPU-second more for each mount in the slow runs.
So a machine with more views than cores now sends no runner, even if most of those views are idle. With that, in turn after a warm-up:

| | c593eaaa | Now |
|---|---|---|
| 60 mounts | 16.9, 15.4, 16.7, 17.0 | 18.0, 16.6, 15.0, 14.6 |
| There, CPU-s of an agent and reader | 6.0, 5.4, 5.7, 6.0 | 6.2, 5.7, 5.3, 5.4 |
| 5 mounts, first | 8.2, 8.5, 8.5, 8.0 | 5.5, 5.0, 4.7, 5.2 |
| Again | 7.1, 6.6, 6.5, 7.1 | 4.1, 4.2, 3.7, 3.9 |
| There, CPU-s | 5.5, 5.2, 5.2, 5.6 | 8.5, 7.6, 7.6, 7.8 |

Machines with 6 to 32 views on 32 cores weren't timed.

**The roofline** for Again is the cores. Agents, runners and readers take 40 CPU-seconds, and the site and its diff about 30 more meanwhile: 2.2 s of the machine, after 0.5 s to join, list and start the stream.
A mount's 7 s are far over the floor of 2.85. What is left to save is requests: `NOTIFY_STORE` for the reads, and a cheaper codec. In a first run the region is in memory at 2.4 s, the runner
has been over it at 3.4, and the front ends at 4.5.

**A latent stall.** A follower offered to lead only at the very end of its list. One that skips each second file gets there only if a report ends with a file that it reads. With a runner none did,
and `crowd/cold-front-holds-hydrated-reads.sh` took 32 s for 1.4. A view that skips now offers from near the end.

## Again wasn't short of cores

The roofline above was a wrong guess. Each second's CPU showed 17 to 23 cores idle once the diff had ended, and a trace showed the runner waiting for its job. The job made 6,400 requests of its own,
at about 0.3 ms each. One mount on the shared machine, unless stated:

| Cause | Change | By itself |
|---|---|---|
| The diff renames directories that have 9% of the files. Their blocks stay on the list, but its names led nowhere | The view asks where one file of a missing directory is now (`view/moves.go`) | 2,700 requests and 1.2 s, from 6,400 and 2.2, with at most 64 directories. With 512, runners on quiet read 98% of the bytes, from 80% |
| A renewed list dropped those files, so every later job strayed and fetched a region of 550 MB | A renewal finds them by their inodes | Such jobs had taken 2.9 and 3.5 s. Only a test shows the cure |
| The diff filled the cores for a second, and the rule for crowds then kept five runners stopped for up to 1.5 s | What must be spare grows with the square of the machine's views | Not timed alone. Eight threads whatever the load had gained 0.5 s |
| A front reads its files of over 1 MiB itself, and waited 0.4 ms for zstd at each of 950 blocks | Other cores unpack ahead of a reader that takes blocks in a row | Not timed alone, and no gain shows in the total |

With those and [huge pages](stride.md), on quiet, Again took 2.8 and 3.2 s, and c593eaaa 6.4. A first run took 4.7 and 5.6 s, against 8.9. **Both targets are missed.** A mount still takes 7.5 to 8.4 CPU-seconds.
Joining, listing and the first read take 0.35 s, and the job's own thread 0.8. The diff and the stores' gathering take 32 CPU-seconds in the first two seconds, so now the cores are the limit, at about 2.2 s.
Pushing pages was tried for that: see `stride.md`. In a first run, hydration fills the cores until 2.5 s.

## Names

Each path is coded against the one before, and a segment's are deflated: 216 KB for the burst's 20,900 blocks and 20,200 failed lookups. Only a view that has a runner fetches them.
zstd gave 242 KB, and its pooled coders have channels that broke the simulator's tests.

The room for lists counted only packed bytes. A job that tried 62 names of 1 KB before each of 8,000 files made a list of 0.5 MB, which took its catalog node from 52 MiB to 595 and
couldn't be loaded again. A full list would have taken 17 GB. So a list, and a report, keeps only its first 32 MiB of lookups.

To outlive an update, a follower could translate the names itself. But packs would still have the old blocks, so every worker would ask the stores for the new. Instead the home node, which has the tree,
*renews* the list once when a report matches it by names with newer contents. Feeds then work unchanged, for the Go client too. Lists of format 1 gain their names, but no failed lookups, in the same way.

## Left

- Python's `isatty` makes an ioctl for each file, 2,267 in that import, and FUSE can't cache its refusal.
- An overlay asks for an xattr of each file, so a `--writable` job still makes one request a file. A runner would have to go through the layer, and let go before that ends.
  We believe that Linux before 6.7 doesn't report reads through an overlay, so there such a view has no runner. Only 7.3 was run.
- A renewed list whose new files are cold is left like an evicted one. With look-ahead its names could hydrate just those.
- A runner can't end while a paused agent has read one of its requests. A job that waits behind that lookup is as unkillable as one whose own request was read, until the agent resumes or dies.
- Files that a runner has read stay silent after its agent restarts, or after 30 s without news.
