"""Plots a burst's timeline: the workers' steps, the use of the cores, and the link's rate.

    timeline.py REPORT.json PLOT.svg

The report is that of `farsnap lab burst --json`, or of `lab burst machine`. It needs matplotlib.
"""

import itertools
import json
import sys

import matplotlib.pyplot as plt

STEPS = ["joining", "listing", "shared files", "first read", "ready"]
STEP_COLORS = ["#bbbbbb", "#e69f00", "#0072b2", "#cc79a7", "#009e73"]


def busy(sample):
    """Returns the percentage of the cores' time that went into computing."""
    computing = sample["user"] + sample["system"]
    return 100 * computing / max(1, computing + sample["idle"] + sample["steal"])


def megabytes_a_second(sample, key):
    return sample[key] / max(1, sample["millis"]) / 1e3


def separate_machines(report, steps, cores, link):
    timeline = report["timeline"]
    edges = range(len(timeline) + 1)
    steps.stackplot(edges[1:], *zip(*(second["workers"] for second in timeline)), labels=STEPS, colors=STEP_COLORS)
    steps.set_ylabel("Workers in each step")
    steps.margins(y=0)
    for role in timeline[0]["roles"]:
        samples = [second["roles"][role] for second in timeline if role in second["roles"]]
        cores.stairs([busy(s) for s in samples], edges[: len(samples) + 1], baseline=None, label=role, linewidth=1.5)
        if role == "source":
            link.stairs([megabytes_a_second(s, "bytes_out") for s in samples], edges[: len(samples) + 1], fill=True)


def one_machine(report, steps, cores, link):
    phases, samples = report["breakdown"]["phases"], report["samples"]
    for key, label, marker in [("half_seconds", "half", "o"), ("p90_seconds", "90%", "s"), ("last_seconds", "all", "|")]:
        steps.plot([p[key] for p in phases], [p["name"] for p in phases], marker, label=label + " have finished", markersize=8)
    steps.margins(y=0.2)
    steps.invert_yaxis()
    edges = [0, *itertools.accumulate(s["millis"] / 1e3 for s in samples)]
    kinds = sorted({kind for s in samples for kind in s["by_kind"]})
    capacity = [max(1, s["user"] + s["system"] + s["idle"] + s["steal"]) for s in samples]
    shares = [[100 * s["by_kind"].get(kind, 0) / c for s, c in zip(samples, capacity)] for kind in kinds]
    cores.stackplot(edges, *([share[0], *share] for share in shares), labels=kinds, step="pre")
    link.stairs([megabytes_a_second(s, "bytes_out") for s in samples], edges, fill=True)


def main(source, target):
    with open(source, encoding="utf-8") as file:
        report = json.load(file)
    # Text stays text, and the same report gives the same file.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "farsnap"})
    figure, (steps, cores, link) = plt.subplots(3, sharex=True, figsize=(8, 6), layout="constrained")
    (separate_machines if "timeline" in report else one_machine)(report, steps, cores, link)
    figure.suptitle(f"{report['workers']:,} workers on {report['files']:,} files: job p99 {report['job_ready_p99_seconds']:.1f} s")
    cores.set(ylabel="Cores computing, %", ylim=(0, 105))
    link.set(ylabel="Link, MB/s", xlabel="Seconds from the launch", xlim=(0, None))
    for axes in steps, cores:
        axes.legend(loc="center left", bbox_to_anchor=(1, 0.5), frameon=False)
    figure.savefig(target, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
