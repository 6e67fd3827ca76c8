# Repeating a stalled fetch

**The problem.** A store asked the source again only when its session ended. A request that was lost within a live session, or whose read hung, waited for good, and nothing was logged.
[Reads once hung](bugs/read-hangs-after-a-lost-catalog.md) in a way that fits. `source-answers/hung-read-is-never-made-again.sh` shows the hung read on c593eaaa.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Repeat any fetch after a timeout | On a full link a background request rightly waits for minutes. The source queues a repeated one at the back |
| End the session when nothing arrives for a while | It misses one stalled fetch among many, and under a low cap all would lose their places |
| Have the source watch itself | It can't see a request that it has lost |
| Ask the source about overdue tickets | The source knows which are queued, being read or being sent |

**The rule.** Every 5 s a store lists its overdue tickets: after 5 to 10 s, and then at gaps that double up to 40 s. The source names those that it doesn't have, and those that it has been reading for 10 s.
The store logs these and asks again under the same ticket, so the first answer counts, and the other request is cancelled. A session whose questions get no answer for a minute ends.

A read that hangs keeps one of the source's 512 slots, and its repetition may too. So reads are repeated only while half of the slots are free. An overloaded disk gets no more work, and repetitions can't use up the slots.

**Results.** The script's read has no answer in 90 s on c593eaaa. The whole script now takes 31 s. `TestARequestThatTheSourceDropsIsMadeAgain` drops a request twice.
In `TestARequestThatWaitsItsTurnIsNotMadeAgain`, 20 requests behind a cap are asked about over ten times, and each is sent once.

**Costs.** A waiting request costs a few bytes and one lookup at most every 20 s. Each read adds to a small map and deletes from it, under the scheduler's lock. That wasn't measured.

**What it doesn't bound.** A block in doubt stays with the source, which tries it again by itself. A stall inside a store, before it asks or after it is answered, isn't seen here.

## Second reading: one hung file stopped all cold reads

The rule above counted slots and forgot the windows. A running read has its part of the link's window, 8 MiB at first, and each repetition took another. With 3 MiB hung, `hung-file-stops-other-reads.sh` had no
cold read after 70 s, under "all is well". A large file needs no repetition: in `hung-stream-stops-other-reads.sh` its first requests fill the window.

| Option | Verdict |
|---|---|
| Don't charge repetitions to the window | Ends the first script only, and threads pile up |
| Repeat a read only once | A file of 4 MiB still fills the window |
| Set a hung read aside, and bound those | Built, in `source/link/hung.go` |

After 10 s a read gives up its slot and its part of the windows. Further reads of that file are set aside from their start, so they never hold up others. At most 3 run for a block, 32 more for a file, and 1,024 in all
(256 MiB of buffers). Repetitions get half of the last two, so a file's sound blocks still cross. Other requests wait with the blocks in doubt. `status` names the files. Both scripts ended in BUG before, and hold now.

**What remains.** Each file that begins to hang can fill the window for 10 s, so a job that walks a hung disk slows the others badly. Beyond 1,024, hung reads keep their slots and windows as before.
A block whose three reads all hang waits for one of them. Each read now costs one more map lookup, which wasn't measured.
