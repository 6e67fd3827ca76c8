# A reinstalled store forgets its disks

**Found by** the tester of the stores' fixes. A store lost `node.dir`, and served again from its two disks. At a later start without them, it wrote to the bare mount points. Release ca881442 does not.

**Promise.** A store never writes to a mount point whose disk isn't mounted.

**Cause.** `adoptCopies` fills the record only in memory. `note` then sees no change, so `node.dir` never gets a `disks.json` again. `CheckNoneLeftOut` and `CheckDir` read only that file too.

**Test.** `e2e/bugs/stores/reinstalled-store-forgets-its-disks.sh`.

Open.
