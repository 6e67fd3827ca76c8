# Kubernetes

A trial showed two obstacles. A driver in a pod couldn't use the node's agent, which mounts only in its own namespace. And with
the agent in the driver's pod, replacing the pod killed the keeper, and every view with it.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the agent? | On the node, as on any worker. The driver opens targets through `/proc/1/root`, so the agent and the protocol are unchanged | The keeper in a pod of its own, which could never be upgraded. A mount by path in the agent, which would spare the driver its privilege |
| Which binary? | `farsnap-csi`, 24 MB. `farsnap` links nothing new, so a burst's start pays nothing | A verb of `farsnap` |
| Who ends a pin? | A sweep without state, as for Slurm: pins first, then Jobs, then pods | Unpublishing, which can't know of a retry. Finalizers, which need write access and block deletion in an outage |
| How does the sweep call? | With the node's own config | Through the agent, which was the first guess. It passes on no renewals, even for root |
| Two volumes in a pod? | Refused unless they name pins. One volume takes several subtrees | A pin for each, which could give a Job two snapshots |
| Where is the policy? | A ConfigMap in the driver's namespace | An annotation, which a namespace's own admins may be able to edit |

By its source, `csi-sanity` asks for no controller if the driver claims none, so the trial's dummy one is gone. One of its tests, "should remove target path", creates a volume regardless, and is left out.

## What real pods showed

- **A container restarted on an empty directory.** `agent --stop` removes all mounts, and the kubelet doesn't publish again before it restarts a container.
  The driver now lays a dead FUSE mount beneath each view, so the restart fails with `ENOTCONN`. Not tried: `requiresRepublish`, which races with the restart and could give
  the pod a second tree; and having `--stop` leave those mounts, after which only an agent could let the pods be deleted.
- A wrong guess: that no container would restart after the agent and its keeper had died either. One does, since the kernel still has the attributes of the view's top.
  What the kernel lacks fails with `ENOTCONN`, as in any dead mount, so the test checks that.
- **A setuid program of the source took effect**, and a device file opened. `readOnly: true`, on the volume or on its mount, has runc remount it without `nosuid` and `nodev`.
  Without it both stay. The agent now shows pods no setuid or setgid bits on files, and no capabilities. Devices are left to the container's device cgroup.
  Not chosen: refusing `readOnly: true`, which most manifests have. An older agent ignores the request.
- **Three remedies misled.** A Job whose pin had lapsed was told to begin it afresh, which would give it a second tree. The command for a named pin lacked its subtrees,
  and a pod was told to "leave out --subtree". With the catalog nodes down, a pod was told no cause.
- Under running pods, an upgrade of the agent from ca881442 failed no read, and the Job's next pod got the same tree.
- The test first hung in its own check that no view is left: `findmnt` without `-r` succeeds with no match.
- A Job of 20 pods, each reading the same 20 MB in 512 cold files, took 7 s on five cores. `csi-sanity` passes the 10 tests that apply.

## Missing

- On a loaded machine, two steps of the test have each once taken about 50 s longer than usual. One likely cause is gone: the test touched the driver's pod once, perhaps before the kubelet had heard of the ConfigMap. Neither delay has been reproduced. A wait may take 300 s.
- Only one node has been tried, with Kubernetes 1.34 and containerd, without SELinux or DNS. `scripts/kube-lab` needs cgroup v1. The image has been loaded only by `ctr`.
- The test replaces the driver and restarts the agent with the same build. It doesn't reboot the node.
- No agent as a DaemonSet, for nodes on which nothing can be installed.
- After a restore that nobody vouches for, new Jobs wait for the operator. Passing the Job's creation time as `first_use_unix` should let them start. Untested.
- A Job isn't tied to a pin that it names. If root ends that name and begins it afresh, the Job's later pods get the new tree.
- Every 15 s the sweep lists all pins and Jobs. A watch would make its cost follow the change. `status` doesn't show a missing sweeper.
- Jobs' pins get none of the room that is kept for Slurm's. All are root's, so namespaces share one limit on pins and one share of the link.
- A failed read gives the program `EIO`, and doesn't end the pod. No writable layer, `--max-age` or other users' shared pins. Scratch directories are untested.
- Apptainer with a `.sif` or as root, and Podman with crun or without root, are untested. The test machine refuses the first three.
