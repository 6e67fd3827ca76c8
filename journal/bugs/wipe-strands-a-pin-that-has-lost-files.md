# A wipe stranded a pin that had lost some files

A tester's lead, from reading. Script: `e2e/bugs/recovery/wipe-strands-a-pin-that-has-lost-files.sh`.

An evacuated pin lost one file to `holds break`, and went on being evacuated. Then all catalog nodes were wiped, and a store handed the pin back. Its job read 0 of 10 files that
changed afterwards, and the bytes were gone for good. That broke PIN1 and HOLD9. It didn't show where the agent was first, since its copy of the pin lacks the mark.

**The cause.** A pin comes back on its first hold, and the source must ask for a rescue. It asked for none if the pin was marked as having lost files, a rule from when such a pin never moved again.

**The fix.** The mark no longer counts. The same mistake was in [the list of pins that a break spares](old-break-spoils-an-evacuated-pin.md), which lacked a pin whose
move ended after the break. The source now adds each pin that it sees on a later hold.

Tests: `TestAPinThatHasLostSomeFilesIsRescued`, `TestAPinThatArrivesAfterTheBreakOfItsHoldIsRescued`.
