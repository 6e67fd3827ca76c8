# Reading one large file from many stores

On separate machines, 16 stores gave [58% of linear](relays.md#large-files-and-uneven-stores), against a target of 80%. Each stripe of
1 MiB came from its owner, so every reader needed every store. What follows ran on one machine. **The change hasn't run on separate ones.**

```sh
go test -run '^$' -bench 'MoreStores|Streams' -benchtime 1x -timeout 1h ./internal/site
```

Each store is behind a proxy that caps what it sends at 52.8 MB/s on average. Uneven stores rise in equal steps from 32 to 74 MB/s, about
the ratio found on those machines. Designs ran in turn, each on a new site, on 14 cores of an AMD EPYC virtual machine that was busy with other work.

## Options

48 library clients read the same hydrated 512 MiB from 16 stores. Figures are MB/s in all, for every run. One store gave 52.1 (one run), so
linear is 834 and the target is 667. The commits before 1b419eb have half these caps; they were measured with its caps.

| Option | Uneven | Median, of linear | Even | Median, of linear |
|---|---|---|---|---|
| The baseline: owners only (cc46aab) | 459, 435, 436 | 52% | not run | |
| Owners, reading round a slow one (a2b7895) | 573, 504, 542 | 65% | 527, 565, 486 | 63% |
| The same, but a stream's store is slow at 16 times the median, not 4 (throwaway build) | 453, 512, 472 | 57% | not run | |
| That, and the holder with fewer of this reader's calls (b7a313a) | 584, 582, 558 | 70% | 662, 626, 685 | 79% |
| That, but by lot, weighted by calls and waits (427713d, 0b6b0a9). **Kept** | 634, 640, 677, 695 | 79% | 661, 614, 659 | 79% |
| The lot, with 48 MiB of read-ahead in place of 16 (throwaway build) | 702 | 84% | not run | |

So the kept design is 22 to 25% faster than before, and still just short of the target. Counting calls does as well on even stores. But a reader has few calls out to
each store, so the count says little about which is the slower. The lot is there because readers in step see the same waits, and would all turn to one store.

The wider read-ahead is one run, barely above the lot's best, and triples a stream's memory. It wasn't kept. [Relays](relays.md) weren't tried for large files: with three
readers a store they add about a third to the traffic, which caps them near 75%.

## A wrong guess

We blamed the slowest store, but the old code did no better on even stores. There, each reader took a sound store for slow 12 to 18 times a run (now 0.2 times).
The likely cause, which we didn't isolate, is that readers in step all want the same 16 stripes. By chance those miss 36% of 16 owners and queue at the
rest; with two holders each they miss 12%. Only ending the false alarms made things worse (the third row), since they had spread the load by accident.

## Other states

192 MiB from 8 stores, MB/s in all. Faults come two seconds in.

| State | Readers | Before | With the lot |
|---|---|---|---|
| Cold, uneven, so second copies are still being made | 24 | 276, 268, 266 | 358, 331, 337 |
| Cold, uneven | 1 | 140, 155, 156 | 161, 176, 154 |
| Hydrated, uneven | 1 | 203, 190, 196 | 238, 248, 231 |
| No caps (each run is under a second) | 3 | 2,225, 856, 2,106 | 2,112, 846, 2,186 |
| One store at a tenth of the rate | 24 | 224, 227, 223 | 283, 310, 266 |
| One paused | 24 | 218, 252, 254 | 287, 309, 318 |
| One killed | 24 | 238, 235, 266 | 303, 329, 308721 |
| One emptied and restarted | 24 | 284 | 349 |
| One retired | 24 | 253 | 325 |
| The link cut, uneven | 24 | 287 | 352 |

A cold file still crosses the link once. Both designs moved 456 to 470 MB for 24 readers, and the part read plus the stores' 256 MiB of read-ahead is 470 MB.
With one copy the new code isn't entered. Evacuated data wasn't measured; it is read like any other.

## What it costs

- Stores' memory and disks. A block can be in both holders' caches. The stores' page cache grew by 604 to 713 MB for the 537 MB read from 16 stores, against 457 to 609
  before and 73 to 134 at the baseline. A lone reader of 201 MB added 125 to 152 MB, against none: the owners had served it from their own memory. Owners
  that answer within 10 ms are therefore left alone, but a reader that is short of CPU can't tell, and the uncapped runs added 14 to 192 MB.
- A second round trip for a stripe whose second copy is missing, and one small call to the owner for a stripe that the second holder sent. The owner
  must hear of the job, or it wouldn't protect shared data from eviction.
- A store that answers but crawls holds a stream for up to four times as long before it is read round. A silent one is left after 2 s, as before.
  At first the longer allowance also covered relays and neighbours, which draw no lots; 0b6b0a9 ended that.

## The rule as built

The manual leaves these constants out.

Past its first 4 MiB, a sequential read takes each stripe from either of its two holders, once the owner's replies take 10 ms or more.
The reader draws a lot that favours the holder with fewer of its calls and a shorter latency. Other reads draw that lot only if the owner is usually late.

What the second holder lacks comes from the owner, one round trip later. The owner still hears of the job, so eviction is
unchanged. A file that is read this way can be in the memory of both holders, and read from both disks. Performance has the rates.
