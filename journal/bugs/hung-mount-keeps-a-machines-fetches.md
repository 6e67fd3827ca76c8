# A source machine whose mount hung kept its fetches

A trial on CephFS found it. Cold reads waited for it, though the other machines were well.

**Cause.** It still answered pings.

**Fix.** It doubts all of its requests once reads hang and none has succeeded for a second, so the stores turn to the others. A referral counts as a success: without that, one hung file made 400 blocks of a copy change machines 2,708 times.

**Test.** `TestAMachineWhoseReadsAllHangDoubtsEachRequestOnce`.

**Cost.** Nothing.
