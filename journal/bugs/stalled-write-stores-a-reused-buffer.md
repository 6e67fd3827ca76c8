# A stalled write stores a reused buffer

**Found by** the tester of the stores. After stalls of 12 s, a sound disk listed cut-off frames as second copies.

**Cause.** A batch that stalls is answered after 6 s. `Put` then gave its buffer back to the pool, while the writer, which was waiting to create a segment, had yet to copy from it.

**Fix.** The writer copies the frames into its own buffer before it does anything that can wait, and before the watch starts.

**Tests.** `TestAStalledWriteLeavesItsCallersBufferAlone`, and the script.

**Cost.** None: it is the same one copy, made earlier.
