# A renamed copy crosses again

The [second look at permissions](closed-file-still-matches-a-guess.md) needed a held snapshot with the first copy. So a file of 20 MiB that was replaced by a longer copy crossed whole, unless a pin held the old one.

**Fix.** A version that the newest snapshot lacks goes by the owner that it had when it was read. All 20 MiB are spared again.

**Left.** A replaced file that its group may write still crosses whole, since it may have been closed before it went.
