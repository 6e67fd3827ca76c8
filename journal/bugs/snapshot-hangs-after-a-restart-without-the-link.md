# `snapshot` hangs after a restart without the link

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source-machines/snapshot-hangs-after-a-restart-without-the-link.sh`. ca881442 lacks this bug.

**Cause.** After an adoption, the taker waited for a reader to have it. A `directory` source tells its readers nothing until a destination has called.

**Fix.** That wait is put off until then, and the snapshot stays no offer.

**Test.** `TestATakerThatRestartsWithoutTheLinkGoesOnAdopting`.
