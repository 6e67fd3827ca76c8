# A lifted cap still slows `verify`

Found by the tester of the operator's tools. A running `verify --contents` kept the old cap.

**Cause.** The cap was read once for each page of up to 1 GiB.

**Fix.** It is read for each block.

**Test.** `TestComparisonsGoOnBesideHungFilesAndFollowTheCap`.
