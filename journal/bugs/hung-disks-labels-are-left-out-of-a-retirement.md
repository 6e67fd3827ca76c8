# A hung disk's labels are left out of a retirement

**Found by** the tester of the core. `retire` succeeded, and 9 of an evacuated pin's 60 files were then lost. Another store had lost its disks before.

**Cause.** The hand-over of labels passes over a disk that hangs. If that woke before the hand-over of frames began, nothing noticed, and its blocks went to the heirs as mere hydrated ones.

**Fix.** A store leaves only after a pass in which every disk was in use from start to end.

**Tests.** `TestADiskThatWakesDuringAHandOverHasItsLabelsHandedOverToo`, and the script.

**Cost.** None.
