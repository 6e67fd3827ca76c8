# `warm` follows a link past an inner view

**Found by** the tester of the fixes to reads. A link, `..`, glob or directory of an outer view leads a job into a view that is mounted in it. `warm` fetches the outer snapshot's files, and exits 0.

**Cause.** [Only a plain path](warm-misses-a-view-in-a-view.md) is followed to an inner view. The rest is resolved in the outer snapshot's tree, which knows no mounts.

**Fix.** Each target lists the views that are mounted in its own, in the optional field `WarmTarget.inner`. Globs, links and sweeps go on in the inner view at those directories.
An inner view is opened only once a walk reaches it, so one of another pin or agent fails only the paths that lead there.

**Tests.** The script with each `BY`, and `TestEveryWayIntoAnInnerViewMeansItsFiles`.

**Cost.** A lookup for each name of an inner mount point. A `keep` rule is a path in one tree, so `keep` refuses a link or `..` that leads into an inner view.
