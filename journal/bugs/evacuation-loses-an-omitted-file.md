# Evacuation loses an omitted file

**Found by** the first tester of the command driver. Script: `e2e/bugs/command/evacuation-loses-an-omitted-file.sh`.

The site's program leaves out a write, and a pin on an earlier snapshot is evacuated before any audit. The catalog shows no change, so the old version isn't copied, and the hold goes.
The job gets `EIO`, since the later snapshot's file fails the check at the open.

**Fix.** The earlier hold stays until the later one has been audited. See [the driver's journal](../command-driver.md#closing-the-gaps).
