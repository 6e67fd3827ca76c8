# Hard links to small files outgrow a rule

**Found** as the cost of [an earlier fix](hard-links-outgrow-a-rule.md). Ten environments that shared 5 MB were refused for needing 50.

**Cause.** To save the leader's memory, a rule remembered only files of 64 KiB or more.

**Fix.** One that doesn't fit for that reason is counted again, and then remembers up to 524,288 names of any length.

**Tests.** `TestHardLinksToSmallFilesDoNotOutgrowARule`, and the script.

**Cost.** Up to 80 MiB of the index for such a rule. One that fits anyway still counts them each time, since 50 environments would otherwise fill the index.
