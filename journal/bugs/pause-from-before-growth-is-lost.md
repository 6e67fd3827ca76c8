# A pause from before the second machine is lost with `source.dir`

**Found by** the tester of the operator's tools. A source of one machine was paused, and got a reader by the manual. The taker then lost `source.dir`.
It adopted the next snapshot without a `resume`, and new jobs saw that.

**Cause.** `pauseState.inherit` left a pause in the reign's folder only if it had `decided`, which a single source's lacks. With several machines, `.farsnap-paused.json` isn't read.

**Fix.** A taker whose reign has no record dates such a pause by its start, and leaves it there. Any later `resume` still wins.

**Test.** `e2e/bugs/source-machines/pause-from-before-growth-is-lost.sh` and `TestASingleSourcesPauseOutlastsSourceDirOnceThereAreSeveralMachines`.

**Cost.** Two small writes at that start.
