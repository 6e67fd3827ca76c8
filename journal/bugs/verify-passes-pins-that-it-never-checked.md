# `verify` passes pins that it never checked

**Found by** a developer, looking for [`warm`'s mistake](reset-makes-warm-call-a-file-cold.md) elsewhere. Script: `e2e/bugs/operator/verify-passes-pins-that-it-never-checked.sh`.
A live pin's evacuated files were lost. The catalog node stopped while `verify` waited for a store, and `verify` exited with 0.

**Cause.** Its last step has a catalog node look for evacuated files. When each node's call failed, `auditPins` returned what it does for sound pins: nothing.

**Fix.** It repeats the call, and without an answer reports the pins as `unchecked`, which gives status 3.

**Rejected.** Starting a store's or a catalog's audit again when its stream breaks. The second pass wouldn't count what the first had dropped. Those were already `unchecked`.

**Test.** `verify.TestPinsThatNoNodeAnswersForAreUnchecked`.
