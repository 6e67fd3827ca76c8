# CI in half an hour

A run took 70 minutes and failed four tests. The limit is 90 minutes, and the aim 35.

## Where the time went

Each package ran under `/usr/bin/time`, with the race detector, on 32 cores that other work also filled.

| Package | CPU-seconds | Why |
|---|---|---|
| `node` | Over 2,800 | 90 tests, each with both sites in the process, at about 30 CPU-seconds each |
| `e2e`, `lab/...` | 2,600; 2,100 | They drive the built program, which has no detector, and then check its bytes under one |
| `client` | 2,100 | A few tests walk or read a whole tree |
| `meta/control` | 1,400 | Thousands of pins |
| `catalog` | 690 | Two tests of one goroutine took 650 and 780 s |

The steps also ran in turn, and `go test` came to the slowest packages in the middle of the alphabet.

## Options

| Option | Result | Chosen |
|---|---|---|
| `GOMAXPROCS=4` | One package: 168 CPU-seconds against 198 | No. It changes what the code under test does, for a seventh |
| No race detector | The same package: 56 | For the labs, and 30 tests with large inputs. Each test still runs once |
| Temporary files in memory | Syncs of over 6 s on the shared disk had made stores unfit in the fault check | Yes. It showed one test that had relied on a slow disk |
| The labs beside the race detector's tests, at a higher priority | 34 minutes on a busy machine, but whole test processes stood still for 11 and 20 s, and two tests failed | No |
| The race detector's tests first, slowest first, beside only the fault check and the emulated machines | | Yes |

The price is that six fault tests of `node`, `control` and `quorum` lose the detector. The other tests of those packages keep it.

## What the failures were

- `TestADeepTreeIsWalkedInTime` allows 180 CPU-seconds. The detector's own work took all of that. Without it the whole test takes 32.
- A new keeper exited if its agent hadn't dialled within a second, so an agent on a starved machine could fail to start. The agent now connects first.
- `TestPinsDoNotFillTheSourceByDefault` assumed that the last round of evacuation leaves a costly hold. It now makes one.
- **A wrong guess:** the slow disk seemed to explain both failures of the fault check. Both came again in memory, on starved cores, and had causes in the product.
- An idle agent of the fault check once got a `SIGTERM` that the check hadn't sent. The sender wasn't found. Process ids then came round within a minute, so a late `kill` is the suspect, and CI raises `pid_max`.
- ZFS's power cut failed in one run of three. Its source, on one emulated core, took over 10 s for a command's handshake, and the command gave up. That machine now runs last, on a quiet host. The command is unchanged.

The whole run takes about 25 minutes.
