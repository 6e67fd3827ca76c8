# When to evacuate if nobody has said

## The problem

With no `hold_budget`, pins filled the primary site's disk. In `TestPinsDoNotFillTheSourceByDefault`, 0640bcf runs a btrfs of 768 MiB out of
room after 9 of 14 jobs. But evacuation spends the link on files that no job has opened, so it may start only to save the source.

## Options

Only the last was built.

| Trigger | Verdict |
|---|---|
| A share of the file system's size | Wrong both ways: 10% is too much on a disk that is 95% full, and needless on an empty one |
| Free space under a threshold | Evacuates every pin where the live tree is what fills the disk, and says nothing about time |
| Time until full | Needs minutes of history, and misses a sudden overwrite |
| Half of the room that the live tree leaves, and less as time runs out | Chosen |

At half, the holds cost as much as is still free. An evacuation pulls no more than they cost, so it ends in time if the link is as fast as the
overwriting. A slower link needs an earlier start, so with a steady fall the budget is what 50 MB/s can carry in the time left. That rate is a
guess, not a measurement: evacuation has the link's lowest class. The budget stops at a tenth of the room, below which holds aren't the cause.

btrfs frees a released snapshot up to a minute later. Until then both the holds and free space look small, which would lower the budget and
evacuate the next hold, and so on. What is being freed therefore counts as room.

A driver that doesn't know what holds cost goes by the fall in free space since each was made. New data can set that off too, but an
evacuation pulls only what was overwritten. Those figures were at first kept in memory only, so a restart began the fall anew, and evacuation could start with
half of the room that it should have. The property test of reuse met that by chance. They are now saved.

## The false warning

"Full within a day" drew a line through the first and last sample, so one large write in the first minutes set it off. The rate is now the
second lowest of four quarters, since one write lies in two at most. It is taken over an hour, a quarter of that and so on, so that a flood
shows within a minute, and each is believed for 24 times its length.

## One user's share of the stores

| Limit | Verdict |
|---|---|
| A fixed share | Wastes the rest on a site whose jobs all run as one user, and a few users still take all |
| Counted by the leading catalog node | It knows neither compressed sizes nor which blocks pins share |
| On each store, three quarters of what other users have left | Chosen. One user alone gets 30% of a store in place of 40%, and the next always finds room |

A block counts once for a user however many of their pins reach it; summing labels would have charged 100 pins on one tree 100 times. Repairs
are exempt, or a user at the limit would never get a second copy back.
