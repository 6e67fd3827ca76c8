# A large pin puts off a small one's evacuation

**Found by** the tester of the core. A pin of 300 KB on an expiring head was never evacuated, and lost its file.

**Cause.** After a large pin hadn't fitted, the whole head rested for up to an hour.

**Fix.** Each pin on the head rests by itself.

**Tests.** `TestAFailedWholeMovePutsOffNoOtherPin`, and the script.

**Cost.** None.
