# An aborted scrub counts as done

**Found by** a reading of the code. It wasn't seen on a running site.

**Cause.** `scrubKept` dropped the error of its pass, and noted the count of doubts afterwards. So a disk that failed midway left the others' evacuated blocks unread for a day.

**Fix.** It notes the count first, and only a pass that ends counts.

**Tests.** `TestAScrubIsRepeatedForWhatCameUpDuringIt`.

**Cost.** A pass that finds damage is followed by another.
