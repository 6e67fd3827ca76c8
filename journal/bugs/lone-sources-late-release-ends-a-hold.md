# A lone source's late release ends a hold

Found by the tester of the fixes for source machines. The same followed a restart of a single source.

**Cause.** It has no marks.

**Fix.** That of [failed-release-goes-on-and-ends-a-hold](failed-release-goes-on-and-ends-a-hold.md).

**Test.** The script.
