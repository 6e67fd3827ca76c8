# `dirs` take a store over its capacity

**Found by** the tester of the stores. A store of 256 MiB with evacuated data grew to 300.

**Cause.** The old disk went over its part for that data, and the others still filled theirs.

**Fix.** The others give up as much, down to a quarter of their parts.

**Tests.** `TestOtherDisksMakeUpForOneThatEvacuatedDataOverfills`, and the script.

**Cost.** None.
