# A `directory` source forgets a retirement that no caller has heard of

What is left of [the lost retirement](lost-state-forgets-a-retirement.md), found while fixing that. Script: `e2e/bugs/recovery/lost-state-forgets-an-unheard-retirement.sh`.

A site was retired while it was away, and then `source.dir` was lost. The site returned and was served, until a destination that had heard of the retirement called. That was against HOLD14.

**The cause.** This driver had the list of destinations only in `source.dir`, and in the copies that the destinations keep.

**The fix.** Once the list has a retirement, it is also kept beside the copy of the catalog (`source/keptroll.go`), and each start reads it. `holds retire` and `takeover` return once it is written there.
That disk may hang, so neither they nor a start wait for more than 20 s, and `status` shows a write that fails.

A source that has no such place is [another case](retirement-is-lost-without-a-place-for-a-copy.md).

Test: `TestADirectorySourceRemembersARetirementThatNobodyHeardOf`.
