# A remote release outlives its command

Found by the tester of source machines. A `release` behind `ssh` ended the next taker's hold of that name.

**Cause.** The deposed taker killed the command and removed its mark, but the remote work went on.

**Fix.** A deposed taker lets the command run to its end, and [its mark](late-release-ends-a-rotated-hold.md) stays until then.

**Test.** The script.
