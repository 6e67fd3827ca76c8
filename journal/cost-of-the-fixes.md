# What the fixes cost

Over 300 bugs were fixed after d25255d, with no work on speed. **Serial cold reads take 3% longer, for [the second copy](bugs/lost-disk-costs-fresh-fetches.md). `pin NAME` and `unpin` take 1.3 times as long.**
The large burst's p99 was slower in eight of the last fifteen pairs, and its runs spread by more than the difference. Views with a read timeout [pay more](bugs/timeout-cuts-a-read-short.md), which these runs don't show. A new head takes as long as before, and an empty site takes 0.3 s longer to apply a small first tree.
A named pin's grant and end now wait for the stores to record them, which is the likely cause for pins.

No answer was wrong, and no worker or command failed, in any run.

## The later sittings

Each of these sittings had the method below, with one warm-up. The loop checked only the commands' exit statuses. Bursts are in seconds, and commands in milliseconds.

## The last sitting

It lacked only a few fixes to recoveries. The diff was slower in all three pairs, by 2 to 29%.

| Commit | Large burst: median; p99; diff; first tree | Small burst: p99; first tree | `snapshot`; `pin`; `unpin` | CPU-seconds withheld |
|---|---|---|---|---|
| d25255d, the machine's first | 30.1; 45.1; 9.2; 15.2 | 6.68; 0.79 | 296; 48; 44 | 3 |
| New, warm-up | 19.1; 23.9; 9.2; 13.9 | 6.96; 1.29 | 301; 68; 62 | 5 |
| d25255d | 22.0; 27.7; 8.2; 14.2 | 6.81; 0.86 | 305; 57; 51 | 27 |
| New | 20.9; 25.7; 9.7; 16.6 | 6.86; 1.25 | 314; 68; 63 | 15 |
| d25255d | 20.9; 23.5; 8.9; 13.9 | 6.75; 0.80 | 305; 51; 45 | 10 |
| New | 20.7; 24.1; 9.1; 14.5 | 6.91; 1.23 | 294; 68; 63 | 7 |
| d25255d | 22.9; 27.6; 7.5; 13.4 | 6.74; 0.97 | 285; 50; 46 | 6 |
| New | 20.8; 24.7; 9.6; 14.8 | 7.01; 1.23 | 320; 68; 59 | 8 |

## With all but the turn for spare writes

The host was busy, and the large burst's times follow what it withheld. The new code used 5% more CPU in a whole run: 1,633 to 1,722 s against 1,475 to 1,579.

| Commit | Large burst: median; p99; diff; first tree | Small burst: p99; first tree | `snapshot`; `pin`; `unpin` | CPU-seconds withheld |
|---|---|---|---|---|
| d25255d, the machine's first | 33.5; 48.2; 10.8; 16.3 | 6.80; 0.94 | 302; 52; 49 | 30 |
| New, warm-up | 19.1; 23.9; 9.0; 14.4 | 6.81; 1.22 | 317; 69; 63 | 6 |
| d25255d | 32.1; 35.1; 15.3; 16.1 | 6.88; 1.00 | 327; 59; 53 | 514 |
| New | 23.8; 31.8; 11.7; 17.9 | 6.98; 1.17 | 311; 70; 64 | 173 |
| d25255d | 19.8; 24.5; 8.8; 16.1 | 6.72; 0.81 | 308; 54; 47 | 26 |
| New | 33.1; 37.3; 15.7; 18.6 | 6.92; 1.27 | 354; 81; 75 | 490 |
| d25255d | 28.5; 32.2; 11.9; 19.2 | 6.85; 0.85 | 342; 61; 51 | 314 |
| New | 24.6; 30.2; 11.5; 16.5 | 7.00; 1.20 | 295; 66; 57 | 199 |

## With the stores' reserves

The diff's time wasn't captured. The host withheld 57 CPU-seconds in the first timed run of the new code.

| Commit | Large burst: median; p99; first tree | Small burst: p99; first tree | `snapshot`; `pin`; `unpin` |
|---|---|---|---|
| d25255d, the machine's first | 35.2; 49.0; 17.2 | 6.84; 0.81 | 307; 56; 49 |
| New, warm-up | 21.4; 26.0; 15.1 | 6.96; 1.19 | 327; 70; 66 |
| d25255d | 20.7; 26.1; 15.0 | 6.84; 0.93 | 329; 58; 47 |
| New | 23.1; 30.8; 18.2 | 6.96; 1.13 | 323; 69; 66 |
| d25255d | 23.8; 28.3; 15.0 | 6.85; 0.90 | 319; 55; 49 |
| New | 21.0; 27.2; 16.2 | 6.94; 0.91 | 304; 66; 62 |
| d25255d | 20.3; 25.3; 13.7 | 6.78; 0.99 | 313; 53; 46 |
| New | 21.2; 24.0; 15.6 | 7.03; 1.25 | 310; 72; 64 |

## With the agent's memory limit

| Commit | Large burst: median; p99; diff; first tree | Small burst: p99; first tree | `snapshot`; `pin`; `unpin` |
|---|---|---|---|
| d25255d, the machine's first | 33.3; 49.8; 9.1; 16.0 | 6.75; 0.82 | 297; 49; 47 |
| New, warm-up | 24.3; 28.3; 8.2; 15.1 | 6.94; 1.14 | 307; 63; 61 |
| d25255d | 20.2; 26.2; 8.4; 14.1 | 6.78; 0.88 | 301; 52; 47 |
| New | 24.4; 27.8; 7.6; 14.8 | 6.97; 1.16 | 327; 66; 63 |
| d25255d | 23.8; 28.2; 7.8; 14.6 | 6.75; 0.89 | 293; 51; 47 |
| New | 23.5; 27.5; 7.5; 14.0 | 6.98; 1.17 | 293; 61; 54 |
| d25255d | 19.2; 23.5; 7.7; 13.0 | 6.73; 0.94 | 298; 49; 46 |
| New | 19.8; 24.4; 6.8; 13.7 | 6.94; 1.10 | 306; 62; 58 |

## After about 330 fixes

| Commit | Large burst: median; p99; diff; first tree | Small burst: p99; first tree | `snapshot`; `pin`; `unpin` |
|---|---|---|---|
| d25255d, the machine's first | 34.3; 43.4; 11.5; 17.0 | 6.86; 0.94 | 315; 54; 46 |
| New, warm-up | 22.4; 26.8; 9.4; 14.9 | 7.05; 1.19 | 311; 66; 60 |
| d25255d | 19.9; 24.3; 8.4; 15.2 | 6.79; 0.92 | 295; 48; 43 |
| New | 20.0; 24.9; 8.1; 16.0 | 6.98; 1.16 | 301; 64; 58 |
| d25255d | 25.8; 28.5; 7.5; 13.3 | 6.78; 0.90 | 296; 48; 46 |
| New | 28.7; 30.6; 7.0; 13.6 | 6.99; 1.13 | 281; 59; 55 |
| d25255d | 20.2; 22.7; 8.4; 13.1 | 6.80; 0.83 | 295; 46; 44 |
| New | 21.7; 24.8; 8.6; 15.0 | 7.00; 1.15 | 315; 65; 62 |

## Method

There were two earlier sittings, each on a fresh virtual machine that ran nothing else: 32 AMD EPYC cores, 126 GiB and Linux 6.18, on a host with other tenants. The two commits ran in turn, with no warm-up.
They had the code as it stood midway through the fixes (A) and after about 230 of them (B). Each commit was built with `go build -o farsnap ./cmd/farsnap`, and ran its own lab, as root:

```sh
./farsnap lab burst --seed 7 --json --files 50M --workers 150 --mounts 30 --cache 256MiB --look-ahead
./farsnap lab burst --seed 7 --json --files 5000 --workers 10 --mounts 5

./farsnap lab up /tmp/lab --source synthetic:1M --seed 7 --changes 1000
export FARSNAP_CONFIG=/tmp/lab/worker-0.toml
for i in $(seq 11); do
  time ./farsnap snapshot --wait --config /tmp/lab/source.toml
  time ./farsnap pin p$i --json
  time ./farsnap unpin p$i
done
./farsnap lab down /tmp/lab
```

The bursts check every listing and byte. In the loop we also checked that each pin had the snapshot just taken, and that `pins` listed it before `unpin` and not after.
A command's time includes the start of its process. The labs had their defaults: three catalog nodes, three stores, and a link of 60 ms and 10 Gb/s.

## The earlier runs

Rows are in the order of the runs. Bursts are in seconds. "First tree" is the report's `seed_seconds`. Both bursts have fewer than 100 jobs, so p99 is the slowest job.

### With look-ahead: 30 mounts, 120 library clients, and a diff of 2,989,852 files

| Sitting | Commit | Median job | p99 | Diff | First tree | CPU-seconds that the host withheld, in the whole run |
|---|---|---|---|---|---|---|
| 1 | d25255d, the machine's first | 34.7 | 52.2 | 11.8 | 16.0 | 83 |
| | A | 20.4 | 24.3 | 8.6 | 13.9 | 5 |
| | d25255d | 20.8 | 26.0 | 8.7 | 13.3 | 10 |
| | A | 21.9 | 26.4 | 6.9 | 14.0 | 1 |
| | d25255d | 17.8 | 21.7 | 6.8 | 11.9 | 0 |
| | A | 18.8 | 23.5 | 7.6 | 14.1 | 1 |
| 2 | d25255d, the machine's first | 31.8 | 45.8 | 11.3 | 14.5 | 22 |
| | B | 20.8 | 26.7 | 8.7 | 14.6 | 22 |
| | d25255d | 20.0 | 24.6 | 8.6 | 14.0 | 14 |
| | B | 21.2 | 24.5 | 8.5 | 15.5 | 8 |
| | d25255d | 22.1 | 23.7 | 9.0 | 15.2 | 26 |
| | B | 20.2 | 24.4 | 8.6 | 15.0 | 5 |
| | d25255d | 20.4 | 25.0 | 8.5 | 13.8 | 7 |
| | B | 20.6 | 24.7 | 8.8 | 14.1 | 14 |

Each machine's first run took about twice as long, probably because untouched memory is slow there (`cold-streams.md`). It fell to d25255d both times, so it is no gain of the new code.
Without those two, the medians of p99 over both sittings are 24.6 s before and 24.5 s after. The runs spread over 4 s, so a cost of a few percent wouldn't show.

### Without look-ahead: 5 mounts, 5 library clients, and a diff of 291 files

| Sitting | Commit | Median job | p99 | Diff | First tree |
|---|---|---|---|---|---|
| 1 | d25255d | 6.70 | 6.85 | 0.23 | 0.82 |
| | A | 6.61 | 6.74 | 0.22 | 1.19 |
| | d25255d | 6.59 | 6.73 | 0.23 | 0.91 |
| | A | 6.59 | 6.73 | 0.23 | 1.23 |
| | d25255d | 6.56 | 6.68 | 0.20 | 0.86 |
| | A | 6.61 | 6.76 | 0.23 | 1.10 |
| 2 | d25255d | 6.59 | 6.73 | 0.22 | 0.89 |
| | B | 6.60 | 6.75 | 0.23 | 1.12 |
| | d25255d | 6.54 | 6.67 | 0.22 | 0.88 |
| | B | 6.62 | 6.76 | 0.24 | 1.31 |
| | d25255d | 6.65 | 6.79 | 0.24 | 1.01 |
| | B | 6.67 | 6.79 | 0.22 | 1.17 |
| | d25255d | 6.63 | 6.77 | 0.23 | 0.79 |
| | B | 6.65 | 6.79 | 0.23 | 0.96 |

A tree this small has only 100 shared files, and round trips set the time. It would show an added round trip for each file, but hardly any added CPU.

### Commands

Milliseconds: the median of a run's 11 calls, and their range.

| Sitting | Commit | `snapshot --wait` | `pin NAME` | `unpin NAME` |
|---|---|---|---|---|
| 1 | d25255d | 292 (267 to 340) | 54 (43 to 77) | 45 (41 to 53) |
| | A | 307 (264 to 330) | 60 (56 to 72) | 62 (50 to 71) |
| | d25255d | 287 (263 to 319) | 49 (45 to 56) | 44 (40 to 49) |
| | A | 287 (260 to 321) | 61 (56 to 64) | 56 (44 to 57) |
| | d25255d | 289 (262 to 413) | 50 (42 to 67) | 42 (39 to 50) |
| | A | 296 (272 to 331) | 65 (56 to 80) | 59 (53 to 69) |
| 2 | d25255d | 306 (262 to 327) | 51 (44 to 70) | 49 (39 to 56) |
| | B | 311 (259 to 373) | 71 (60 to 85) | 67 (57 to 73) |
| | d25255d | 294 (262 to 320) | 50 (43 to 68) | 45 (37 to 48) |
| | B | 307 (257 to 340) | 64 (55 to 73) | 60 (50 to 75) |
| | d25255d | 309 (285 to 355) | 54 (51 to 63) | 47 (41 to 52) |
| | B | 300 (254 to 326) | 67 (59 to 78) | 59 (48 to 69) |
| | d25255d | 301 (265 to 342) | 52 (39 to 57) | 48 (44 to 52) |
| | B | 299 (276 to 360) | 65 (57 to 74) | 63 (50 to 69) |

## What wasn't measured

The run on separate machines wasn't repeated, so nothing here shows what 300 named pins at once cost. Nor were the variants, the streams and the peers.
Every source was synthetic, so the fixes to the btrfs, ZFS and directory drivers weren't timed.

## The simpler rules that followed c593eaaa

`bench/variants.sh ./farsnap plain`, with 60 mounts, each commit under its own lab, in turn on a 32-core virtual machine whose host was noisy. No answer was wrong, and no worker failed.

| | c593eaaa | b6578ed1 |
|---|---|---|
| Job p99, s | 40.4, 18.5, 24.5 | 17.3, 19.3, 22.8 |
| CPU of an agent and its reader, s | 15.4, 6.2, 7.6 | 6.0, 6.4, 7.5 |

The 40.4 was the machine's first run. The rest are level within their spread, which would hide a cost of a tenth.
