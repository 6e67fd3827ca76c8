# A retirement skips unreadable blocks

**Found by** the tester of the stores. A store that couldn't read its disk for 20 s left without its blocks.

**Cause.** A frame that couldn't be read was sent as an empty one, and the put succeeded.

**Fix.** The hand-over lists those. The heirs fetch them if the source answers, and otherwise the store stays and says why. See [unseen disks](../unseen-disks.md).

**Tests.** `TestARetiringStoreStaysForWhatItCannotRead`, and the script.

**Cost.** A store with an unreadable only copy that the source lacks too needs `retire --dead`.
