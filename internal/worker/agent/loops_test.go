package agent

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/worker/local"
)

// jobWithImage runs a command in a namespace where "disk" shows the image "own.img", and then waits there.
func jobWithImage(t *testing.T, command string) *use {
	dir := t.TempDir()
	testenv.NeedRoot(t)
	files := t.TempDir()
	require.NoError(t, os.WriteFile(files+"/file", []byte("contents"), 0o600))
	require.NoError(t, loopdisk.Run("mkfs.ext4", "-q", "-d", files, dir+"/own.img", "4M"))
	// Another test's overlay would look like the job's own, once that test had unmounted it.
	leaveOverlays := fmt.Sprintf("findmnt -rn -t overlay -o TARGET | grep '^%s/' | xargs -r umount -cl; ", os.TempDir())
	job := exec.Command("unshare", "-m", "sh", "-c", leaveOverlays+"mkdir disk empty over && mount -o loop,ro own.img disk && findmnt -no SOURCE disk >device && "+command+" && (echo ready; cat); true")
	job.Dir = dir
	in, err := job.StdinPipe()
	require.NoError(t, err)
	out, err := job.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, job.Start())
	t.Cleanup(func() { in.Close(); _ = job.Wait() })
	require.True(t, bufio.NewScanner(out).Scan(), command)
	return &use{Process: local.Process{PID: job.Process.Pid}, Path: []byte(dir)}
}

// onlyMapped keeps nothing of the image but a mapping.
const onlyMapped = `python3 -c 'import ctypes, os
file = os.open("disk/file", os.O_RDONLY)
ctypes.CDLL(None).mmap(None, 4096, 1, 1, file, None)
os.close(file)
assert os.system("umount -l disk") == 0
print("ready", flush=True)
os.read(0, 1)'`

func TestAJobsLoopDeviceIsFoundWithoutItsMount(t *testing.T) {
	for command, want := range map[string]bool{
		"true":                          true,
		onlyMapped:                      true,
		"umount disk":                   false,
		"cd disk && umount -l ../disk":  true,
		"exec 3<disk && umount -l disk": true,
		"exec 3<$(findmnt -no SOURCE disk) && umount disk": true,
	} {
		u := jobWithImage(t, command)
		devices, _ := loopDevicesOf(local.Descendants(u.Process.PID), true)
		found := false
		for _, device := range devices {
			found = found || strings.HasPrefix(device.read("loop/backing_file"), filepath.Join(string(u.Path), "own.img"))
		}
		assert.Equal(t, want, found, command)
	}
}

func TestAJobWhoseOverlayMayHideALoopDeviceIsNotSpared(t *testing.T) {
	hider, blamed := jobWithImage(t, "mount -t overlay -o lowerdir=empty:disk overlay over && umount disk"), &use{Process: local.Process{PID: -1}}
	device := attachedDevice(t)
	m := &mounted{record: record{Uses: []*use{blamed, hider}}, blamed: map[loopDevice]blame{device: {attachment: "7", use: blamed}}}
	assert.Equal(t, []*use{hider}, (&agent{}).suspects(m, device))
}

func TestAnOverlayThatNoTableShowsMayHideALoopDevice(t *testing.T) {
	const overlay = "mount -t overlay -o lowerdir=empty:disk overlay over && "
	for command, want := range map[string]bool{
		"true":                               false,
		"exec 3</proc/self/ns/mnt 4<own.img": false,
		overlay + "exec 3<over && umount -l over": true,
		overlay + "cd over && umount -l ../over":  true,
	} {
		_, mayHide := loopDevicesOf(local.Descendants(jobWithImage(t, command).Process.PID), true)
		assert.Equal(t, want, mayHide, command)
	}
}

// deviceOf returns the one of jobWithImage.
func deviceOf(t *testing.T, job *use) loopDevice {
	name, err := os.ReadFile(string(job.Path) + "/device")
	require.NoError(t, err)
	return loopDeviceNamed(filepath.Base(strings.TrimSpace(string(name))))
}

func TestOnlyTheJobsThatHaveTheNamedDeviceAreSuspected(t *testing.T) {
	first, second := jobWithImage(t, "true"), jobWithImage(t, "true")
	suspects := func(device loopDevice) []*use {
		return (&agent{}).suspects(&mounted{record: record{Uses: []*use{first, second}}, blamed: map[loopDevice]blame{}}, device)
	}
	assert.Equal(t, []*use{first}, suspects(deviceOf(t, first)))
	assert.Equal(t, []*use{second}, suspects(deviceOf(t, second)))
	assert.Len(t, suspects(loopDeviceNamed("")), 2, "a failure that can't be traced counts for all")
	assert.Len(t, suspects(attachedDevice(t)), 2)
}

// attachedDevice has the attachment "7".
func attachedDevice(t *testing.T) loopDevice {
	device := t.TempDir()
	require.NoError(t, os.CopyFS(device, fstest.MapFS{"diskseq": {Data: []byte("7\n")}}))
	return loopDevice(device)
}

func TestTheLastReadsOfAnEndedJobsLoopDeviceFailNoOtherJob(t *testing.T) {
	device := attachedDevice(t)
	readers := []int{os.Getpid()}
	suspects := func(attachment string) []*use {
		m := &mounted{record: record{Uses: []*use{{Process: local.Process{PID: -1}}}}, blamed: map[loopDevice]blame{device: {attachment: attachment, processes: readers}}}
		return (&agent{}).suspects(m, device)
	}
	assert.Empty(t, suspects("7"))
	assert.Len(t, suspects("6"), 1, "it is now another's")
	readers[0] = -1
	assert.Len(t, suspects("7"), 1, "its job is gone, so another that shares it is reading")
}
