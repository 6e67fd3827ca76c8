# A release that the fence stopped counts as done

**Found by** a reading of the design.

While `catalog_copy` was away, the release of a deleted snapshot was recorded though its command never ran.

**Cause.** Four callers each judged the fence's refusal in their own way, and `adopt` recorded its hold after a failed sweep.

**Fix.** `tryRelease` is the one place, `Release` keeps such a hold, and `adopt` stops at the failure.

**Test.** `TestAReleaseThatTheFenceStoppedIsStillDue`.
