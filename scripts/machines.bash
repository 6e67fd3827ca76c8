# shellcheck shell=bash
# What the emulated machines share. A machine is a directory with a `kernel`, and an `initramfs` that has BusyBox and numbered /modules.

# cached_machine CACHE NAME BUILD: prints the machine's directory. If there is none yet, BUILD makes one at $work/machine.
cached_machine() {
	local cache=${XDG_CACHE_HOME:-$HOME/.cache}/$1
	mkdir -p "$cache"
	exec 9>"$cache/$2.lock"
	flock 9
	if [ ! -d "$cache/$2" ]; then
		work=$cache/$2.build
		rm -rf "${work:?}"
		mkdir -p "$work/machine"
		("$3") >"$cache/$2.log" 2>&1 &
		if ! wait $!; then
			tail -n 40 "$cache/$2.log" >&2
			exit 1
		fi
		mv "$work/machine" "$cache/$2"
		rm -rf "${work:?}"
	fi
	echo "$cache/$2"
}

# archive DIR: prints it as an initramfs. Several can be joined.
archive() { (cd "$1" && find . | cpio --quiet -o -H newc); }

# write_init DIR <<'SCRIPT': makes a first process that prepares the machine, runs the script and turns the machine off.
write_init() {
	{
		cat <<'INIT'
#!/bin/sh
/bin/busybox --install -s /bin
mkdir -p /usr/bin /etc /dev /proc /sys /tmp
ln -s /bin/env /usr/bin/env
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
mount -t tmpfs -o size=90% tmp /tmp
ln -s /proc/self/fd /dev/fd
ip link set lo up
echo root:x:0:0::/:/bin/sh >/etc/passwd
for module in /modules/*; do insmod "$module"; done
ulimit -n 1048576
INIT
		cat
		echo 'poweroff -f'
	} | install /dev/stdin "$1/init"
}

# QEMU's command, but for the kernel, the initramfs, disks and serial ports. The machine has no network.
# One CPU is the default because QEMU 7.2 can run stale code on one CPU while the kernel patches itself on
# another, and the kernel then panics. no_timer_check and tsc=reliable keep a busy host from failing the kernel's
# tests of its clocks, which is what would make it patch itself. norandmaps lets QEMU reuse its translation of a
# program from one run to the next.
# shellcheck disable=SC2034 # It is for those who source this.
emulator=(qemu-system-x86_64 -accel tcg -smp "${CPUS:-1}" -m "${MEMORY:-3G}" -nodefaults -nic none -display none -no-reboot
	-append "console=ttyS0 loglevel=3 panic=-1 oops=panic mitigations=off no_timer_check tsc=reliable norandmaps init_on_alloc=0")
