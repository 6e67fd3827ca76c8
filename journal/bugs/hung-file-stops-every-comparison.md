# A hung file stops every comparison

Found by the tester of the core. Once `verify --contents` had met it, every later one hung.

**Cause.** Sixteen shared places were held across reads.

**Fix.** A read gives up its place after a second, and its file counts as unreadable after a minute.

**Test.** `TestComparisonsGoOnBesideHungFilesAndFollowTheCap`.
