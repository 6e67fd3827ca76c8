# What the source keeps after a restore

**The problem.** For a pin lifetime after a restore, `status` and the manual said that the source keeps every snapshot. It kept only those that it held at the restore. A later pin was evacuated
and its hold went, and a second restore, from before that, lost the pin's files. Nothing had logged either step.

| Option | Verdict |
|---|---|
| Only reword the message | The day after a restore is when a second one is likeliest, and it loses data |
| Keep every snapshot for that day | 288 more holds that nobody reads, and `free_floor` would then break the oldest, which jobs need |
| **Keep an evacuated pin's own snapshot while the destination's word is incomplete, unless the source is short of room** | Built. Such a hold can go at any moment without loss, as one that awaits the catalog's copy can |

The cost is that `hold_budget` isn't kept for those holds in that day, as it already wasn't for the older ones. They don't count toward evacuating further pins.
The message now names both exceptions. Each evacuation and each release is logged.

**The catalogs' disks.** Pinned trees cost 116 bytes a change, or 100 GB a day at full size, and evacuation frees none. The forecast uses the source's rule for a steady fall (`base/trend`), on the catalog's
own growth. Free space would have been simpler, but a store on the same disk fills it on purpose.
