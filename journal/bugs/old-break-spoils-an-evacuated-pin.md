# An old break spoils an evacuated pin

A tester of the core found it by reading. Two jobs pin one snapshot. One is evacuated. The other doesn't fit, so the operator runs `holds break`, which names only that job, and ends it.
Later all catalog nodes are wiped. One pin lifetime on, the source releases the evacuated pin's real hold, and that job gets `EIO` for every cold file that has changed since the wipe.
In `e2e/bugs/stores/old-break-spoils-an-evacuated-pin.sh` it reads 0 of 10 files, as it does under d25255d. Without the break it reads all 10.

It breaks the promises that a live pin stays readable through evacuation and the loss of all catalog nodes, and that a break hurts only the jobs that it names. The bytes are lost for good.

A pin that is handed back starts again at its own snapshot (`atOwnHold`, `internal/meta/control/handback.go:240`), and relies on the source to ask for a rescue. The source asks for none if that
snapshot is in the ledger's `Broken` (`internal/source/rescue.go:81`), whoever was on it when it broke. So no stand-in is held, and the pin never moves again. By the code, a restore from before the
evacuation does the same, as do `free_floor`, a pruned snapshot and another destination's pin.

**The fix.** With each broken hold, the ledger lists the pins of any destination that had already been evacuated from it. One of those that comes back to that hold is rescued.
Listing the victims instead would have rescued each pin that the source had yet to hear of, in vain. Test: `TestABreakDoesNotCountForAPinThatHadLeftTheHold`.
