# A program that tries its reads again holds up `unmount` for a minute

**Found by** the tester of the read path's fixes. 200 threads waited for a cold file each, and tried again 10 ms after each error. With nothing cached, `unmount` took 66 s. With ca881442 it took 5 s, or 14 s on busy cores.

**Promise.** When a view ends, its waiting calls fail, so `unmount` always works.

**Cause.** By the code: `evict` in `internal/worker/fusefs/drain.go` now waits without limit, and the evictor takes the files one by one. Each retry locks a new page until `fail` has judged its request, which is slow while hundreds fail at once. So the evictor waits for one failure after another.

**Script.** `e2e/bugs/reads/retrying-reader-holds-up-unmount.sh`.

**Fix.** The pages of up to 256 files are dropped at once.

**Test.** Only the script.

**Cost.** Nothing.
