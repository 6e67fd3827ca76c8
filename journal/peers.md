# Measuring the peers

The figures are in `first-release-figures.md`. `bench` drives farsnap by its commands, so it can time `baseline` too.

- With default settings farsnap and SeaweedFS both pay about a round trip a file, and import alike. The large gain is
  look-ahead's and `warm`'s. Once it has its copy, rsync imports twice as fast as a farsnap mount.
- `rclone serve s3 --links` gave the mount each link as a short regular file. The burst's checker called that a wrong answer,
  and it was our flag: the server needs `--local-links`.
- The bucket has no execute bits, so every system starts Python through the loader. SeaweedFS's remote mount has no form
  for these links, so it has no burst row.
- Scattered reads of 239 MB of one file first moved 2,014 MB. The benchmark's first run found that.
- One stream through a mount reaches half of the link, where the link's own benchmark reaches over 90%. It wasn't profiled.
  The stores' shared disk and the reader's check are both in its path.

## Why the peers first did worse than in the design study

All on a shared, loaded machine, where farsnap's own default import took 182 to 206 s against 163 on a quiet one.

| | The study | At first | Cause | Now |
|---|---|---|---|---|
| rclone's import | 184 s | 376 and 403 s | Ours. Its log showed a HEAD before each GET. We had turned off the S3 server's MD5 sums, which it would compute from whole files. WebDAV needs none | 206 to 219 s |
| rclone's small burst | | 15.1 s | The same | 8.9 to 10.9 s |
| SeaweedFS, 2 GB | 317 MB/s | 77 to 113 | Ours, in part. A profile showed 8 idle seconds before the first byte, which went once set-up waited for a volume. It then fetches the whole file before it serves any, and we found no flag for that | 173 to 216 |
| rclone, 2 GB | 680 MB/s | 395 to 411 | Its cache on the busy disk, in part. 48 streams gave 386 and `--direct-io` 276 | 458 to 558 without the cache |
| rsync's warm-up | 1.9 s | 4.8 s | By arithmetic, the link: 4 MiB in flight is 70 MB/s, and the environment compresses to about 300 MB | 6.1 to 8.0 s, under more load |

We had blamed the link's window for the large file. With 64 MiB in flight rclone gave 412 MB/s against 411, and SeaweedFS
129 against 113. SeaweedFS's warm-up (23 s at best, against 12.9) and warm reads (480 files/s against 840) are unexplained.
For those and the large file, the study's figures are the safer ones to compare with.

## On a quiet machine

The table in the manual was measured again at 432f690, and the load had hurt the peers more than farsnap. SeaweedFS's warm-up went
from 23 to 43 s to 16 to 18, rsync's from 6.1 to 8.0 s to 4.7, and the seed by `btrfs send` from 22 to 52 s to 17. rclone's import,
185 s, now agrees with the study's. SeaweedFS's warm-up, warm reads and large file, and rclone's large file, are still below it.
