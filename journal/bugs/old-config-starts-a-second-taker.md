# An old config starts a second taker

Found by the tester of the source. The first machine started with the config that it had when alone, and released a pinned copy.

**Cause.** `CheckAlone` ignored `machines.json`, and took every failed look for "alone".

**Fix.** A machine with that file starts alone only if it lists no other, and the place is seen to have no reign.

**Test.** `TestNoConfigMakesASecondTaker`.

**Cost.** Going back to one machine needs that file deleted. The refusal says so.
