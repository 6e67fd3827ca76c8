# One lost file and a store that is down stop a pin's rescue

- **Found by** the tester of the stores' fixes. Script: `e2e/bugs/source/lost-file-and-down-store-stop-a-rescue.sh`.
- **How it shows:** the site prunes a pin's snapshot on time while the catalog node is down, which costs the pin one file. The catalog node returns, but one store of three doesn't. In 90 s the other two keep nothing. A second file changes, the site prunes the next snapshot on time, and that file gives `EIO` too. It holds if no store is down, or if the first pruning cost no file. Breaks DIR5, PIN1, and "it first gets one copy of all that it would lose" (docs/stores.md).
- **Cause:** `obtainLabelling` (`internal/store/kept.go`) waits for a verdict on blocks that the source lacks, and none comes while a store is down. Only a repair gives up, with `errUnheard`. So the first copy never ends. The part isn't `heldUp` either, so `isOvertaken` begins no try for a later head.
- **Since:** cbeea918 has it. ca881442 loses the file too, but begins no rescue in this script.
- **Fix:** a first copy lists as unreadable the blocks that the source lacks while a store can't be asked, so it replaces no earlier one. The second copy still waits for them. But such a try now begins again for a later head
  when its next hold expires, as one that waits for a store does, and adds what it has copied to the pin's first copies.
- **Tests:** `TestAFirstCopyPassesOverWhatOnlyADownStoreMayHave` and `TestAFirstCopyWithAGapFollowsTheHeadWhileTheSecondWaits`.
- **Cost:** each call that meets such blocks waits 10 s for them. Each of those tries leaves its labels until the pin has a first copy without a gap.
