# The recheck passes a wrong block that the source no longer holds

**Found by** the tester of suspected bugs. d25255d stored a wrong block, and its pin's hold was then broken. After the upgrade and the recheck, the pin still reads it.

**Cause.** There is nothing left to compare it with.

**Open.** The tree has no hash of the contents, and the frame's checksum was made from the wrong bytes. So a site with such a block has exactly the state of one whose file really had those bytes, and any rule treats both alike.
Serving it gives a wrong answer in the first. Refusing or dropping it loses the only copy of right data in the second, which is every site that has evacuated a pin before its upgrade.
Dropping only those that aren't evacuated would pass the script, but leave the bug for evacuated ones, and fail running jobs whose hydrated files are right. That wasn't built.

Ending the pins that lost their holds, or were evacuated, under d25255d ends the risk.

A second reader looked for anything that tells the two sites apart. The other copy was made from the same frame, and the catalogs have only the stub, which both contents share. So the argument stands.
But the recheck had only logged such blocks. `status` now has a note with that remedy for a week (`TestABlockThatCannotBeRecheckedIsReported`). It isn't a problem, since every site with an evacuated pin would get an alert.
