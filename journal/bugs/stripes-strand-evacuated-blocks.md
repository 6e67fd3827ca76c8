# New stripes strand evacuated blocks

**Found by** an upgrade from dec6a904, which was never released: none of 8 evacuated files read. 2edc0b53 and 35a79ee7 had changed `GroupOf`.
We first blamed the `grouped` file, which kept the blocks from moving. But a search asks every store. The loss came from each disk's index, which still counted
blocks by their old groups, so a store said that it lacked a block whose new group was empty.

**Fix.** The grouping has a version. An index of another is grouped again at start, and the disk's blocks then move as those of c593eaaa do.
Stores don't tell each other their grouping, so those of such a build must all be stopped before any is upgraded.

**Cost.** Until its move, a hydrated block of such a build may cross again. Asking its former holders too would add hops to every upgrade from a release.

**Tests.** `TestADiskThatWasGroupedAnotherWayIsGroupedAgain`, and the script.
