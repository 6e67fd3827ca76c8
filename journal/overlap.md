# Do the storm's phases overlap?

## The question for many machines

Runners, joints and relayed listings were each built for the storm and measured on one machine, where no network fills and the site shares its workers' cores. So it can't say whether the shared set is hydrated by
second 3, listings end by second 2, and the first jobs fill the link from second 12. The quarter storm is the smallest rig with the full one's ratios. It is asked first, with c593eaaa in the same sitting.

## The answer

**They didn't, and now partly do. The target is missed.** At dec6a904 the quarter storm took 33.2 and 32.6 s, against c593eaaa's 33.3. Its first reads need 15.3 s of the link, which idled from second 7 to 18.

| Quarter storm, in turn | p99 | Median job | 10% of workers have the shared files |
|---|---|---|---|
| c593eaaa | 33.5, 33.5, 35.2 | 25.4, 25.3, 26.9 | 19.5, 19.2, 20.5 |
| 3af4066a | 33.2, 31.9, 30.3 | 22.6, 22.8, 23.6 | 16.1, 16.0, 16.3 |
| On worse hosts: c593eaaa | 37.8 | 29.5 | 22.1 |
| There, 3af4066a; with Faults; with Rack | 33.2, 37.3; 29.8; 37.7 | 26.0, 24.4; 23.0; 23.6 | 19.0, 17.3; 15.9; 17.0 |

The link now allows about 30 s. Where the p99 is later, it is that of one machine whose host withholds 30 to 45% of its cycles. Such a machine does worse than before, since a mount costs 5.5 to 5.8 CPU-seconds, against 5.0 to 5.2.
**So the next thing to try is `stride.md`'s codec in place of joints**, which should save half a second a mount, for a third more bytes.

**The roofline.** The fill ends at second 7, and the front can at 9, so the link can't end before 24.5. A machine's eight mounts need 11 to 13 s of its cores, and twice that on the worst hosts.

**A false result.** Three runs gave 25.5 to 26.1 s. But their tree had been seeded by c593eaaa, whose text is cut from 1 MiB, and joints shrank that to 85 MB a mount in place of 230. Only the bytes gave it away.
**Every figure below has that seeding too**, unless it says otherwise. Most also had one store making all packs, a regression that "Give each pack of a feed its own order" mended. They compare only within a sitting, and each is one run.

## The front

Nobody can finish before the front, which took until second 14.5 to 16.5 for files that were hydrated at 7. A trace showed three causes.

| Cause | Change | The front then ends at |
|---|---|---|
| It had no runner, since its machine has more views than cores | A large crowd's front always has one | 14.2 to 16.5 |
| Its cache held half of the region, and each of 600 misses took 5 ms | A block that the kernel has gives up its room | 9 to 12, but 17 in two runs of seven |
| A fill that found no room gave up, though the runner was about to make some | It waits while the runner advances | 8.6 to 12.6 in 16 quarter storms of 18, with either seeding |

In the other two it took 15.5 and 18.4 s. In the latter the front was on a starved host, and nobody challenges a front while cores are full.

## Getting some views through early

Our first guess was that runners for the early turns would do it. They didn't, since the front was the limit, and `nice` leaks: a view at 19 read a quarter as fast as one at 0.

| Option | 10% have the files; half; the last | p99 | |
|---|---|---|---|
| Before the front's second fix: runners for turns to 4; to 9; for all | 19.9, 17.6, 21.2 for the 10% | 34.7; 33.2; 36.8 | A runner adds 1.3 CPU-s to a mount |
| Turns by job | 17.6; 20.1; 30.6 | 31.7 | |
| That, with a prelude | 16.0; 16.8; 27.3 | 31.8 | The networks are then the limit |
| Turns by view, and a prelude for the first half | 14.8; 18.4; 27.4 | 30.9 | |
| A gate by view, which spare cores open sooner | 14.8; 19.2; 32.1 | 32.5 | Slow machines lose what they wait |
| That, with runners for the first fifth | 15.7; 20.4; 32.1 | 32.9 | |
| Another sitting: a gate by time, with three bounds on packs under way | 14.5 to 18.5; 19.4 to 21.6; 33.5 to 41.7 | 33.8 to 42.2 | |

The commit "Try gates, runners and early lookups" has all of those. No gate was kept.

- **Preludes** are kept. While the front is cold, each follower's runner lists the region and makes its habitual failed lookups. Three runs each in turn gained 0.6 to 1.2 s of p99. With the right seeding, two runs each on bad hosts showed no gain, nor did the full storm,
  whose cold phase is shorter. They cost up to 0.3 CPU-s a mount, net. The gain rests on the burst's regular lookups.
- **Turns by view** are kept, and replace `turns.md`'s choice. They help where a job's workers share a machine. Where they don't, and cores are full, the first jobs should be later than by job; that wasn't measured.
- **One seat at each store, and 64 MiB of packs under way**, are kept. They were the best of two sittings, and weren't timed apart.
- **Runners for a machine's last views**, once the front has ended, gave 30.2, 33.0 and 44.6 s beside the first table's runs, with the right seeding. A starved machine has no spare core, so they were reverted.

## The full storm

One sitting, on hosts that withheld up to 47% of the source's cycles and 55% of some workers'. Those machines set every p99.

| | p99 | Median job | 10% have the files | Listing: median; p99 |
|---|---|---|---|---|
| c593eaaa (one worker wasn't ready in 70 s) | 64.2 | 33.8 | 24.5 | 3.5; 7.3 |
| The fast front and preludes, turns by job | 57.5 | 31.1 | 23.4 | 1.8; 5.4 |
| By view | 53.9 | 34.0 | 21.1 | 1.7; 6.3 |
| That without preludes | 57.6 | 31.2 | 20.7 | 1.9; 5.3 |
| By view, with fewer seats and packs | 50.1 | 30.7 | 19.5 | 1.4; 6.0 |

Relays halved the median listing. Its p99 is now the catalog nodes' cores: each spends about 16 CPU-seconds on building cold pages, as much again on its tunnel over the run, and a fifth was stolen. Pages that are built ahead are still untried.

## The result

**The question for many machines:** what is the full storm's p99, beside c593eaaa in one sitting, when each program seeds its own tree? The sitting above can't say, because of its seeding.
No smaller rig gives the main number. Three runs of each are made in turn, with the benchmark's own command.

**A second question.** That command gave agents 512 MiB, where the product's default and c593eaaa's published storm have 1 GiB, and in one run the fronts crawled. Do they with a cache that holds the region? And are joints worth their CPU at this size?

**The answer: at full size there is no clear gain on c593eaaa.** Each sitting had its own hosts, and the programs ran in turn. No answer was wrong, and no worker failed. The two cost 420 core-hours.

| | p99 | Median job | The first worker has the files; 10% | CPU a mount | MB in |
|---|---|---|---|---|---|
| 512 MiB: c593eaaa | 35.3, 33.8, 33.3 | 27.2, 25.9, 26.0 | 15, 16, 17; 21, 19, 20 | 5.9, 5.1, 5.1 | 315 |
| ca881442 | 31.7, **45.3**, **40.4** | 24.0, 37.1, 25.9 | 14, **23**, 7; 17, 23, 16 | 5.4, 5.6, 5.5 | 230 |
| 1 GiB: c593eaaa | **45.3**, 33.2, 38.1 | 34.4, 25.4, 28.6 | 17, 10, 11; 25, 19, 21 | 6.2, 5.5, 5.5 | 310 |
| ca881442 | 34.5, 37.9, 35.8 | 27.0, 27.1, 27.1 | 12, 14, 12; 19, 20, 20 | 6.0, 6.0, 6.2 | 230 |
| That without joints | 36.9, 32.7, 38.0 | 27.0, 27.3, 28.5 | 11, 8, 8; 19, 18, 20 | 5.4, 5.2, 5.4 | 315 |
| ca881442, Rack | 45.2 | 27.2 | 11; 19 | 6.1 | |

- **The fronts can still crawl.** In the 45.3 s run with 512 MiB, 1,273 workers got their last file in one second, the 23rd, with a third of their cores idle. About 15 views had taken the region. The source's host then withheld 46 to 69% of its cycles for five seconds.
  Our guess is that no front had room for the region. It didn't happen in seven runs with 1 GiB, which is too few to prove that.
- In the 40.4 s run the source lost 27% of its cycles, and two worker machines over 40%. In that sitting's control runs it lost 2 to 5%.
- **Joints are a tie.** Leaving them out saves 0.7 CPU-s a mount and costs 85 MB, and the p99 doesn't move. They stay, since that gives no reason to change. The guess above, that this would gain, was wrong.
- **The roofline at this size.** Workers' cores were 90% busy or stolen from second 8 to 20, and the daemons had only a third of them: the readers and the tunnels take the rest. At 345 MB/s the first reads need 18 s of the link,
  so 25 s would need it full from second 7, and a tenth of the workers are through only at 19. Turns lead by 3 s in the quarter storm, and by 0 to 4 s here.
