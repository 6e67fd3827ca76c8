# Evacuation loses an omitted file

**Found by** the first tester of the command driver. Script: `e2e/bugs/command/evacuation-loses-an-omitted-file.sh`.

The site's program leaves out a write, and a pin on an earlier snapshot is evacuated before any audit. The catalog shows no change, so the old version isn't copied, and the hold goes.
The job gets `EIO`, since the later snapshot's file fails the check at the open.

**Open.** An audit before each evacuation would prevent it, but takes hours while the source fills. Evacuation rests on the list, as it does on ZFS's.
