# A disk that can't be seen isn't an empty one

A store's disks act as one, and a disk that was out of use simply dropped out of every list. Retirement, repair, `verify`, the recheck and the scrub then took a short pass for a whole one.

- `Set.Walk` goes through what it can see, and then fails with `ErrUnseen` if it left anything out. That is decided when the lists are made, so a disk that returns meanwhile can't hide it.
  It doesn't fail at once, since a retiring store should hand over the sound disks, and `verify` should mend them. Only reclaiming ignores the error.
- Repair doesn't wait for such a disk, which may be gone for weeks. It makes another pass whenever the count of doubts rises, as it does when a disk or a frame can be read again.
- Disks that take no writes give that error, and never pass for full.
- A store's only disk is watched like one of several. Its calls stay on their callers' goroutines, so reads cost no more. Other stores therefore give up on a call after 3 minutes.

Writing the test of a failing disk showed one more fault: a disk that takes writes and fails reads was given the same evacuated blocks for ever.
