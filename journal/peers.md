# Measuring the peers

The figures are in docs/performance.md. `bench` drives farsnap by its commands, so it can time `baseline` too.

- With default settings farsnap and SeaweedFS both pay about a round trip a file, and import alike. The large gain is
  look-ahead's and `warm`'s. Once it has its copy, rsync imports twice as fast as a farsnap mount.
- `rclone serve s3 --links` gave the mount each link as a short regular file. The burst's checker called that a wrong answer,
  and it was our flag: the server needs `--local-links`.
- The bucket has no execute bits, so every system starts Python through the loader. SeaweedFS's remote mount has no form
  for these links, so it has no burst row.
- The peers did worse than in the design study: a 2 GB file came at 395 MB/s against 680 with rclone and 77 against 317 with
  SeaweedFS, and rclone's import hadn't ended at 300 s against 184. This link allows 4 MiB in flight on a connection, which
  the study's didn't, and other rows dropped the kernel's caches during the imports. We didn't separate the causes, so the
  ratios may flatter farsnap.
- Scattered reads of 239 MB of one file first moved 2,014 MB. The benchmark's first run found that.
- One stream through a mount reaches half of the link, where the link's own benchmark reaches over 90%. It wasn't profiled.
  The stores' shared disk and the reader's check are both in its path.
