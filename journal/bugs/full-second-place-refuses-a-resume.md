# A full second place refuses a `resume`

Found by the tester of the fixes for source machines. It came with [the inherited pause](handover-ends-a-pause.md).

**Cause.** That write didn't use the room that is set aside.

**Fix.** It does.

**Test.** The script.
