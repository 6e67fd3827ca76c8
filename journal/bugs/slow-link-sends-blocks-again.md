# A slow link sends blocks again

**Found by** a tester, as a suspicion: 3 MB took over 140 s at 150 KB/s and 600 ms. In 100 s, 15 MB crossed.

**Cause.** Only a whole batch, or a ping that was answered in 2 s, showed a store that the source was there. On a full, slow link neither came for 5 s. The store then sent its readers
to the others, which fetched the same blocks, and so made the pings later still.

**Fix.** Parts of a batch count too, and so does a ping that is answered late.

**Tests.** `TestPartsOfABlockAndLatePingsAreWordFromTheSource`, and the script.

**Cost.** None.

**The emulated link** lets each connection add 128 KiB to its queue, so at that rate a dozen delay a ping by 10 s, and connections are given up. Turns of 50 ms alone left 8.5 MB crossing.
With the fix too, 10 MB took 71 s and crossed once. That change wasn't kept, since it would alter other tests' timing.
