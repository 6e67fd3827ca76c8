# Ended jobs fail a `warm` that fits

**Found by** the tester of the stores' fixes. After nine jobs had each read a tenth of the room, a `warm` of 65% evicted its own files.

**Cause.** Light jobs may have half of a store. ca881442 spared only their first copies, and [sparing the second](second-copies-evict-a-small-jobs-files.md) doubled what they took.

**Fix.** Their second copies are spared only while they have under a quarter.

**Tests.** `TestManyLightJobsGiveUpTheirSecondCopies`, and the script.

**Cost.** A `warm` of over about 70%, or half with one copy, could fail in the same way, [until a later fix](ended-jobs-fail-a-large-warm.md).
