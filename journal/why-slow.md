# Telling a job why it was slow, and what it read

**Problem.** An import of 295 s said only "3.4s of its 4s".

**Time.** The old counters add up parallel waits, and count one only at its end. The view now has a clock that runs while any call waits, at two locks for each wait and none for a hit.
Whether a read was cold shows only in its answer, so the time for contents is divided by the share of the cold ones. Jobs that share a view count each other's waits.

Under Slurm the line comes with the watcher's answer at the last task's end, since its pipe may not be read in time. Only a step's first node speaks.

**`--record`.** A mount sees no opens, and no read of what the kernel has cached.

| Option | Why not |
|---|---|
| The reading list's trail | It keeps only recent names |
| fanotify on the job's mount | Its queue can overflow, and ends with the agent |
| A view of its own without a runner, noting each first read (chosen) | It shares no kernel cache |

The notes are appended to a file before the answer, so an agent's crash loses none. Names are found at the end, with one listing for each directory.
Reading 50,000 hydrated files took 3.92 and 3.97 s plain, and 4.34 and 4.28 s recorded, on three shared cores (a first pair, 9.28 and 4.07 s, included warming up).

A list with NULs would carry any name, but can't be read or joined to another. So odd names are written as `$'…'`. Double quotes already mean a spreadsheet's cell.
