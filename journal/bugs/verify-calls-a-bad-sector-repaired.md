# `verify` calls a bad sector repaired

**Found by** the tester of the stores' fixes. It said that it had replaced a block that the device couldn't read, and wrote nothing.

**Cause.** The [audit read the device](verify-trusts-the-page-cache.md), and the repair then found the page cache's copy sound.

**Fix.** A read error of the device drops that file from the page cache.

**Tests.** The script.

**Cost.** None.
