#!/bin/bash
# A read returns all of its bytes or fails, and `run` then never exits with 0 (B3, READ2, READ4). Here the agent has a container's usual capabilities, and
# the CAP_SYS_ADMIN that it asks for. A user's job reads a file of which only the start is left. It gets that part with no error, and `run` exits with 0.
# In the control the agent also has CAP_SYS_PTRACE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 300M
head -c 100M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
must on worker-0 agent --stop >/dev/null
caps=-all,+chown,+dac_override,+fowner,+fsetid,+kill,+setgid,+setuid,+setpcap,+net_bind_service,+sys_chroot,+mknod,+setfcap,+sys_admin${CONTROL:+,+sys_ptrace}
FARSNAP_CONFIG=$LAB/worker-0.toml background setpriv --bounding-set "$caps" "$FARSNAP" agent 2>"$W/agent.log"
agent=$!
on_exit 'on worker-0 agent --stop'
settled() { gone $agent || [ -S "$LAB/run/worker-0.sock" ]; }
must within 20 settled
if gone $agent; then
	grep -qi ptrace "$W/agent.log" && ! control && held "the agent refuses to start: $(tail -n 1 "$W/agent.log")"
	broken "$(cat "$W/agent.log")"
fi
mkdir -m 1777 "$W/out"
background as_user env -C "$W/out" "$FARSNAP" run --at "$W/at" -- sh -c 'head -c 1 ../at/shard >/dev/null; touch ready
	until [ -e go ]; do sleep 0.1; done; dd if=../at/shard of=copy bs=100M count=1 status=none' 2>"$W/said"
job=$!
must within 40 test -e "$W/out/ready"
rm "$DATA/shard"
must snap >/dev/null
must on source holds break 1 >/dev/null
touch "$W/out/go"
wait $job || held "run exited with $?: $(head -n 1 "$W/said" | sed "s|$W/||g")"
! cmp -s <(stat -c %s "$W/out/copy") <(echo 104857600) || broken "the read didn't fail"
bug "dd copied $(stat -c %s "$W/out/copy") of 104857600 bytes with no error; run exited with 0 and said '$(cat "$W/said")'"
