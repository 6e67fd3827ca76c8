# A hung file turns copies away

A machine doubts all its requests once a read hangs and none has ended for a second. Only reads that sent a block counted, and referrals didn't. So with one file hung on both machines, 400 blocks of a copy changed machines 2,708 times.

**Fix.** Any read that succeeds counts. The same run moved 2 fetches.

The script also showed that stores didn't export `farsnap_link_fetches_moved_total`.
