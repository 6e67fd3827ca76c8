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

## Figures

20 mounts, three environments of 0.5 GB and three stores, on ten cores of a busy machine. These are single runs, and no answer was wrong.

| | Takers | Taken, GB | CPU-s: agents | Stores | Job p99, s |
|---|---|---|---|---|---|
| Similar, before: at a load of 350; of 200 | 15; 9 | 6.6; 5.5 | 86; 68 | 61; 52 | 35.2; 24.0 |
| Similar, now | 4 | 3.7 | 60 | 45 | 16.5 |
| Mixed, now | 5 | 3.5 | 62 | 60 | 22.3 |
| Plain, now | 2 | 1.0 | 39 | 19 | 8.9 |

The bytes include the data that ready workers' look-ahead took.

With 60 mounts on 32 cores, Similar took 50.5 s beside a plain burst of 18.3, and a mount 13.1 CPU-s against 6.4. At b31120cc, on a noisier host, it took 55.1 beside 23.9, and 12.6 against 8.6. Mixed took 43.1 there.
So **Similar went from 2.8 to 2.3 times the plain burst, and misses the target of 1.5**. Its first job was ready only at 42.8 s, against 20.2 before. We have no timeline of that run.

A slow front now keeps its region for a while. With ten mounts and `--fault slow:front`, the job p99 was 3.9, 5.3, 6.7 and 4.9 s, against 2.6, 5.5, 6.4 and 4.7 at 4464d678. With a killed front it was 2.8 against 3.7.

## What stands in the way

- **Most of the gap is Mixed's.** Each program needs a taker, and jobs end at different times, so ready workers stream while the others start. In a run of 40 mounts they pulled most of its 10 GB, and the stores, source and link then had two thirds of the CPU.
  The stores there held 4.5 GB, and late jobs met cold files in environments that had landed, so the streams had probably evicted those.
- **A taker takes twice what its job reads.**
- **Parallel readers may begin two lists** in the same moment, and each has a taker.
