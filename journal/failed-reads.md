# A failed read is never silent

This replaces the clocks of page faults in [read-timeout.md](read-timeout.md), and the announced reads of [timeout-cuts-a-read-short](bugs/timeout-cuts-a-read-short.md).

## The problem

`filemap_read` drops an error once it has copied anything, so `dd count=1`, `os.pread` and C++'s `rdbuf` got a part and exited with 0. `numpy.fromfile` ignores even a whole failure, and returns zeros.
A page fault starts afresh when a signal is pending, and `MAP_POPULATE` always, so no error ended those. Thirteen open scripts showed these and the cost of the old remedy.

## Options

| Option | Result |
|---|---|
| Ask the agent before each read, and fetch its range first (the old way, under a timeout only) | About ten times slower for 4 KiB reads. It missed second reads, `sendfile` and asynchronous reads, and did nothing for numpy |
| `FOPEN_DIRECT_IO` | In an earlier trial, 140 to 214 MB/s for cached 4 KiB reads against 2,400, and still four silent readers of twenty |
| Rewrite the call's result with `ptrace` | [Rejected earlier](bugs/lost-block-cuts-a-read-short.md) |
| Kill every reader whose read fails | Simplest, but a `mount` would give no `EIO` at all |
| One timeout for the view, which kills all its jobs | Fails jobs that read nothing |
| Signal only a reader whose error would be lost, and fail the reader's job | Chosen |

`dd bs=4k` read 128 MiB in a new view, from the agent's cache, on four cores of a busy machine. The two programs took turns, three runs each, in MB/s:

| Program | With `--read-timeout 30m` | With none |
|---|---|---|
| c593eaaa | 135, 137, 135 | 1,800, 1,600, 2,000 |
| This change | 1,500, 1,700, 1,700 | 1,800, 1,900, 1,600 |

An earlier series, on overloaded cores, ranged from 10 to 315 and showed nothing. In another, also under load, `run true` took 136 to 169 ms against 109 to 137; the new program had other changes too.

## Which thread, and which signal

A request names a thread but doesn't say whether it is read-ahead, whose thread may have moved on or ended. `awaited` takes a read for the thread's own if it is of one page, the thread is older than the request,
sleeps in `fuse_read_folio`, and stays in that one sleep for 5 ms with the device drained and no later request for a page. Such a thread can't end before the answer, so its id is safe.
This is evidence, not proof. It could err if a worker were held up for over 5 ms between reading a request and listing it, just as one-page read-ahead of the same thread failed. It could miss a reader
whose one-page read-ahead was held back by 1,024 others, and so numbered after its own request. Neither has been seen.

The signal is `SIGBUS`, as in a mapping, since `SIGKILL` looks like a lack of memory. If the thread isn't dying after that, it gets `SIGKILL`. That one test covers handlers, masks, debuggers and a namespace's first process.
A fault that is caught, with no other signal pending, is left to the kernel, whose `SIGBUS` has the address. Ours has the code `SI_QUEUE`, so that Go's `SetPanicOnFault` still works.

A call's starting offset comes from `/proc/TID/syscall` and `fdinfo`. Where it lies in the caller's memory, the agent no longer reads that, and takes it for 0. So such a reader may get a signal where `EIO` would have done.

## Which job

The nearest ancestor that has a use, or else the use whose copy of the mount the reader has. `run` and `slurmstepd` [adopt their orphans](#adopting-orphans), so every process of a live job has such an ancestor.
The failure goes into the view's record before the read returns, and `run` holds a call open for it. No agent hears of reads after a view has ended, so that fails a job too.

## Unmounting

Failing the waiting requests isn't enough: after the abort, a read of an open and partly cached file is cut short too. So `Drain` also has the kernel drop those files' pages. A helper process does that, since it waits
for pages that the agent's own requests have locked. Serving an ended view until its last file closes would need no search of `/proc`, but a user could then keep any number of the agent's threads.

## Wrong guesses

- `SIGBUS` doesn't end `MAP_POPULATE`. A signal that dumps core isn't fatal until the thread leaves the kernel, so that takes `SIGKILL`.
- A direct read seemed to need no signal, since `read` asks for the rest through the cache. `fio` with `io_uring` and `--direct=1` exited with 0.
- For `retrying-mappers-hold-a-signalled-one`, I first sent `SIGBUS` to the sleeper. That doesn't wake it, and the script failed in 3 runs of 5. The cause is that a retrying fault locks the page again before the sleeper runs.
  Now such a fault gets no new timeout while another mapper is overdue: 8 runs of 8 held, half of them controls, at a load of 120.
- The census of sleepers can't go. Without it, N readers of one page take N timeouts, or some fail early. `SetNonblock` in `Serve` stays too: the keeper needs it, and not only old agents.

## Readers tried

Nineteen commands read a half-available file, under an unmount, a timeout, a lost block in a `mount`, and a lost block under `run`: `cat`, `cp`, `dd` (also direct, under `strace`, and as a namespace's first process), `tar`, C++, Go,
numpy, a Python thread, and `fio` with `io_uring`, `libaio`, POSIX AIO and `mmap`. Under `run` all failed, but for one whose read-ahead alone had failed. In a `mount`, only numpy from an offset in the lost part exited with 0, as it would on
a local disk, and `status` showed failed reads there. On Linux 6.1 in QEMU, `dd` got `EIO`, `SIGBUS` and `SIGKILL` where it should.

## Scripts and tests that changed

| Which | Change | Reason |
|---|---|---|
| `lost-block-cuts-a-read-short`, `second-read-of-lost-bytes-is-cut-short`, `begun-read-outlasts-its-timeout`, `old-mounts-read-outlasts-its-timeout`, `read-from-a-hole-is-cut-short`, `read-from-a-hole-outlasts-its-timeout` | Status 135 counts as a failed read | The rule. Status 0 and a hang are still bugs |
| `populated-mapping-never-times-out` | A hang is `timeout`'s 124, and 137 holds | The reader gets `SIGKILL` |
| `retrying-reader-holds-others-past-the-timeout` | Each attempt is a child process | Its reads fail after their first page |
| `fusefs`: five tests of announced reads, two of the kernel's cache and an agent's answers from it, two of a fault's stages; `view`: those of `Prepare` | Deleted with their mechanisms | `failure_test.go` and `seek_test.go` test the results |
| `TestAProcessBehindASeekCanBeKilledWithNoAgent` | No `SEEK_END` | It makes no request now, which another test shows |
| `TestAMountWhoseRecordHasNoGuard…`, `TestAnEarlierAgentsMountIsGuardedFromAbove` | Other users are refused | `guardLate` is gone |
| `slurm.TestDestinationDown` | The script ignores the error | Stricter |
| `lab check`, `e2e/record` | Mounts are read a page at a time | They record errors in the reading process. Their `ReadAt` never showed short counts |
| `e2e/record` | A `run` without a timeout must fail after a failed read. Jobs that read whole trees get a long timeout | The rule |

## Second reading

**Scripts.** Of twelve formerly open scripts that were run on c593eaaa, ten ended in `BUG`. Two held on Linux 7.3, and now end in `BUG` there too:
`cached-read-keeps-a-waiter-unkillable` also demands that the read doesn't wait, and half the jobs of `rapid-signals-put-off-a-faults-timeout` get a signal every 0.03 ms. The other changed scripts are as strict as the rule allows.
Reading a page at a time, as `lab check` and `e2e/record` were changed to, checks the same bytes, but no buffered read that fails after its first page. The scripts and `failure_test.go` do.

**Trials**, as an ordinary user on lost blocks: 32 threads, a signal every 20 µs, `MADV_POPULATE_READ`, `process_vm_readv`, `exec`, orphans, nested namespaces and layers. No job succeeded after a failed read,
also when the agent was killed before or after it, or the view ended by `umount -f` or with its keeper. No reader was failed for its read-ahead, also with 16,000 failing hints of one page from 32 threads on crowded cores.

**Fixed.** Opening a file asks the agent nothing. So after `unmount`, a shell inside the view could open a partly cached file, and `dd` copied 4 KiB of 4 MiB and exited with 0. `Drain` now drops the attributes
of each directory where a path can begin. The kernel's check of permissions then gives `ENOTCONN`.

**What stays.**

| Case | Why |
|---|---|
| A short count in a `mount` after `umount -f` or the keeper's death | [Two attempts failed](bugs/forced-unmount-cuts-a-read-short.md). The kernel has ended the connection, so it sends no request and takes no notice, and `filemap_read` drops its `ENOTCONN`. Jobs fail |
| Before Linux 6.9, the agent dies under a waiting read | The kernel fails that request by itself, so a short count can't be prevented. [Jobs fail](#reads-that-end-with-the-agent) |

## Reads that end with the agent

Before Linux 6.9, the kernel fails the requests that a dead agent had read. With `uname` feigning 2.6, a job whose `dd` got `ECONNABORTED` exited with 0.

| Option | Result |
|---|---|
| Fail every job at a restart | Fails jobs that read nothing |
| A count in a mapped file | An agent that is killed inside `read(2)` has taken a request and not counted it. A count also names no job |
| A file in `agent.dir` | Each request could wait for a frozen disk |
| `readv` puts the start of each request straight into a mapped file in `/run` | Chosen. Newer kernels have no file, and use `read` as before |
| `run` reads that file if it ends first | It has names that other users mustn't see, and a container lacks it. So `run` and Slurm's watcher wait for the next agent |

At first Slurm's watcher waited without end. Under `setarch --uname-2.6`, `TestAgentDead` then showed a step that Slurm couldn't end. So it waits five seconds, and then fails the job, even one that read nothing.

The reader has usually gone when the next agent starts, so the job is looked up once a request is 10 ms old. A younger one fails all of that user's jobs in the view.
Read-ahead of several pages doesn't count. That of one page does, as does a request that was answered just before the death. The cost on an old kernel wasn't measured, and no real one was tried.

## Reused ids of mounts

The agent remembered the mounts of ended jobs, so that a process which outlived its job failed no other. An orphan's new namespace could get such an id, and then no job failed.
Ids that are never reused need Linux 6.8, and holding the mount open would keep its layer alive. So the list is gone, and both kinds of reader fail each of the view's jobs that is older than they are.
The price is that a leftover process can fail its user's other jobs. A live job's id can't be reused, since `run` or the step's watcher holds the mount open.
The exception, by reading, is an ended task of a live step in a Slurm job container: an orphan that got its id would fail that step in place of its own job.

## Adopting orphans

That replaces the guess above. `run` and `slurmstepd` are subreapers, so a reader with no such ancestor has outlived its job, and fails none (`mounts/leftover-process-fails-another-job`).
`run` reaps at each `SIGCHLD`. Slurm's `_wait_for_any_task` already waits for any child, and ignores those that aren't tasks. A mount's id still counts for a process that has entered a job from outside,
but only the id that is held open.
