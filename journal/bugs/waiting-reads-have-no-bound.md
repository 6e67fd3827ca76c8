# A store's waiting reads had no bound

**Found** by reading the code. In an outage every cold read waits at its store, and only the calls of each connection were bounded.

**Fix.** Waiting calls may take 2 GiB, by an estimate of their size. Each class of each user's reads gets three quarters of what the others leave. A call past that gets its hydrated blocks and a refusal,
and its worker asks again after 2 to 6 s.

**Test.** `TestReadsThatFindNoRoomToWaitAskAgainLater`. There is no script, since it takes over 45,000 waiting calls at one store.

**Cost.** Such a read ends up to 6 s later. An agent of an earlier release tries the other stores instead, and then all again after 0.1 s.
