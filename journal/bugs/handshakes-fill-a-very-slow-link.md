# Handshakes filled a very slow link for good

Found while tracing a suspicion: on the emulated link, 3 MB cross twice at 100 KB/s.

That much is the emulator's doing, since its queue has no bound. So the source's port was put behind the kernel's `tbf`, in a network namespace with an MTU of 1,500,
and the emulator added only its 600 ms. One job read 3 MB from three stores. Each figure is one run.

| Rate, queue | Before | After |
|---|---|---|
| 100 KB/s, 0.6 s | 34 s; 3.4 MB crossed | Not run |
| 60 KB/s, 0.6 s | 59 s; 3.5 MB | Not run |
| 60 KB/s, 3 s | 63 s; 3.5 MB | 64 s; 3.5 MB |
| 30 KB/s, 0.6 s | 204 s; 5.8 MB | 163 s; 4.6 MB |
| 30 KB/s, 3 s | No byte read in 480 s; 14.6 MB | 263 s; 7.9 MB |
| 15 KB/s, 1 s | No byte read in 480 s; 7.3 MB | In 480 s, 1 MB read and about 2.5 MB hydrated |

**Cause.** Each store opened its 41 lanes at once. Their handshakes together took over the 10 s that each may have. One timeout ended the session, and the next began them all again.

**Fix.** After such a timeout a store opens its lanes in turn, and only the first one's failure ends the session.

**Test.** `TestLanesOpenOnALinkThatIsTooSlowForAllAtOnce`.

**Cost.** After a handshake has timed out, as in some cuts, a store needs about 80 round trips to have all its lanes again.

**Left.** At these rates a lane can still be silent for 20 s. That ends its session, and the blocks that were part-way across are sent again.
On the emulated link at 30 KB/s, where a dozen connections make a queue of 50 s, the 3 MB still weren't read in 480 s.
