# `doctor` misses a mirror of another release

**Found by** the tester of the operator's tools.

**Cause.** It called only the source, the voting catalog nodes and the stores.

**Fix.** It calls the mirrors too.

**Test.** `e2e/bugs/operator/doctor-misses-a-mirror-of-another-release.sh`.

**Cost.** None.
