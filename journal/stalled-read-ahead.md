# Read-ahead that nobody waits for

With the link cut, `posix_fadvise(WILLNEED)` on 1,100 cold files blocked hydrated files in that view, even after the program had
gone. The kernel makes the first read of any page as a background request. It allows 1,024 of those, never interrupts one, and
makes the next reader wait for a free slot.

| Option | Verdict |
|---|---|
| No `ASYNC_READ`, so no background requests | `fadvise` would block, and a reader of a hydrated page would wait for the cold pages read ahead of it |
| 65,535 slots | Only moves the limit. Each stalled read also keeps a buffer, and one of a store connection's 4,096 calls |
| Fail the oldest as soon as there are too many | A loader that advises 5,000 files on a working link would lose most of that, and then pay a round trip for each |
| Fail the oldest once over 512 reads wait, and it has waited half a second | Chosen, and the only one built |

The kernel drops the error of read-ahead, and a later reader asks for the page again, in a request that takes no slot. The error of
that second kind reaches the program, so it must never be failed. The two look the same for a file of one page. What tells them
apart is the thread: it stays inside FUSE until a request of the second kind is answered. So a read is read-ahead if its thread has
made a later request, has ended, or sleeps elsewhere by `/proc/TID/wchan`. In any doubt the read is kept.

We expected 1,100 threads that each `read` a small cold file to block the view too. They didn't, even before the fix. We take the
reason to be `fuse_readahead`, which past the congestion threshold skips a read that is smaller than its asynchronous window.

The price is that pages whose read-ahead was dropped are later read 4 KiB at a time, from the agent's cache.

## A second lookup of one name

It waits in `d_alloc_parallel`, uninterruptibly, and the agent never hears of it. Only ending the first lookup frees it. Every
answer that ends a lookup is an error or an entry to its caller (FUSE refuses `ERESTARTSYS`, and `ESTALE` is retried once), and
lookups also wait while no agent runs at all. So the manual now states the limit.
