# New stripes strand evacuated blocks

**Found by** an upgrade from dec6a904, which was never released. None of 8 evacuated files read.

**Cause.** `GroupOf` had changed, and each index still counted blocks by their old groups. So a store said that it lacked a block whose new group was empty.

**Fix.** The index names the version of its groups. One that names none is checked once, and if a block is in another group it is grouped again and its blocks move. An earlier fix renamed the `grouped` file, which would have sent every store of ca881442 through a move too.

**Tests.** `TestOnlyADiskThatWasGroupedAnotherWayIsGroupedAgain`, and the script.

**Cost.** The first start after an upgrade reads one key for each block.
