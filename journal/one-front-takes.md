# One front takes a region

**Problem.** With Similar a mount cost 11 CPU-seconds against 6. A log of every fill showed why: of 20 mounts that read three environments, 15 became fronts, and each took its whole region into memory and the kernel.

A front may be refused in several ways, and a busy site gets past them all. Its lease of 0.6 s lapses, and then anybody leads. A follower has waited a second, so it may challenge. Eight threads
are eight strays, which nothing refuses. Each new front slowed the others, which made more.

## The design

To lead costs little, so that stays as it is. A front's reports name the regions that it takes. Of one user's fronts, only as many as would race (one, and three from 32 views on) take each, and the earliest keep it.
The others ask the stores file by file, and their budgets still buy the plan. A taker that passes them makes them followers again. One that falls 2,048 blocks behind, or is silent for five leases, gives its regions up.

| Not chosen | Why |
|---|---|
| Refuse more offers | Parallel readers would wait for a serial front's cold files, which the scripts in `e2e/bugs/crowd` forbid |
| Longer leases | Followers would wait as long for a dead front |
| One taker for all users | One user would set another's pace |
