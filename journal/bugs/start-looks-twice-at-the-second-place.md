# A source's start could look at its second place twice

- **Found by:** CI on a busy machine. `TestASourceInDoubtOfItsShelterStartsAndGivesNoNumberIfThereIsNone` failed, and then in 4 of 300 repeats.
- **Cause:** `openShelter` started the keeper before it asked for a pass. If the keeper was quicker, its first pass didn't count, and the start waited for a second.
- **Fix:** the pass is asked for first. It costs nothing.
- **Test:** that test, unchanged, passes 3,000 of 3,000.
