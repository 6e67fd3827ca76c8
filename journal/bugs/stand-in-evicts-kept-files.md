# A stand-in evicts kept files

**Found by** the tester of the stores. A store's disk had failed, and a pass evicted its part of a rule from the others.

**Cause.** A store disowned each block whose holders answered pings.

**Fix.** It does so only if they say that they have it, and their disks give no errors.

**Tests.** `TestAStandInProtectsWhatTheOwnerLacks`, and the script.

**Cost.** Evicting a segment with such blocks waits up to 0.5 s more.
