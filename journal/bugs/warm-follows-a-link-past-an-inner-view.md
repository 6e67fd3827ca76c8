# `warm` follows a link past an inner view

**Found by** the tester of the fixes to reads. A link, `..`, glob or directory of an outer view leads a job into a view that is mounted in it. `warm` fetches the outer snapshot's files, and exits 0.

**Cause.** [Only a plain path](warm-misses-a-view-in-a-view.md) is followed to an inner view. The rest is resolved in the outer snapshot's tree, which knows no mounts.

**Open.** Nothing was built. The walker would have to be told which of its directories are covered.
