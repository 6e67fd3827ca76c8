package fusefs

import (
	"math/bits"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
)

const (
	// maxIdle bounds the workers that wait for a request.
	maxIdle = 8
	// loaderWorkers answer a loader's threads. They mostly find a request queued, where more would each sleep and be woken.
	loaderWorkers = 2
	// seatedOthers is how many other requests in a row a worker answers on its loader's core. A mark is one.
	seatedOthers = 4
	// parallelSigns is how many of the last eight requests must look parallel.
	parallelSigns = 4
)

// server carries requests from the device to the file system. A worker is a goroutine
// that blocks in read(2), answers, and reads again, so a request costs two system calls
// and wakes one thread. The runtime's poller would add three calls, and often a thread.
//
// One worker answers a job that asks for one thing at a time. It brings in another only
// when it has to wait, or when requests come in parallel. Each waiting request keeps its
// worker, so the job's threads and maxBackground bound the workers.
type server struct {
	fs     *FS
	device syscall.RawConn

	crew       crew
	workers    sync.WaitGroup
	idle       atomic.Int32
	working    atomic.Int32  // those that are idle, or have a request that doesn't wait
	lastThread atomic.Uint32 // the one behind the latest request
	signs      atomic.Uint32 // a bit for each request, the latest lowest
}

// Serve answers the requests of a mount until that ends. The mount may be new, or
// one that another process was serving.
func (f *FS) Serve(device *os.File) {
	defer close(f.served)
	if f.ledger != nil {
		defer f.ledger.close()
	}
	defer f.cached.close()
	raw, err := device.SyscallConn()
	if err != nil {
		return // It has been closed.
	}
	// The keeper leaves the device non-blocking: see borrowRequests.
	_ = raw.Control(func(fd uintptr) { _ = unix.SetNonblock(int(fd), false) })
	f.device.Store(device)
	f.expireTop()
	s := &server{fs: f, device: raw}
	s.ensureIdle()
	s.workers.Wait()
}

// ensureIdle sees to it that a worker is free for the next request.
func (s *server) ensureIdle() {
	if s.idle.CompareAndSwap(0, 1) {
		s.workers.Go(func() {
			if s.device.Control(s.work) != nil {
				s.fs.end()
			}
		})
	}
}

// work answers requests until the mount ends or enough other workers are idle.
func (s *server) work(device uintptr) {
	b := bufferPool.Get().(*buffers)
	defer b.release()
	s.working.Add(1)
	defer s.working.Add(-1)
	h, leave := s.crew.join()
	defer leave()
	c := &call{server: s, hands: h}
	var l lingerer
	var seat seat
	defer seat.MoveTo(goruntime.Anywhere)
	var loading bool // The last request was a loader's, and so the next is near.
	read, readSoon, send := goruntime.Read, goruntime.ReadSoon, send
	if s.fs.ledger != nil {
		line := s.fs.ledger.take()
		defer line.release()
		read, readSoon, send = line.read, line.read, line.send
	}
	for spare := false; ; {
		l.linger(device)
		h.beginRead()
		next := read
		if loading {
			next = readSoon
		}
		size, errno := next(device, b.request[:])
		if spare {
			s.fs.waiting.load.spares.Release(1)
			spare = false
		}
		if errno == unix.ENODEV || errno == unix.EPERM {
			s.fs.end()
			return
		} else if errno != 0 {
			continue // The error is that of one request, which the kernel has failed.
		}
		h.set(as[fuse.InHeader](b.request[:]).Pid)
		s.idle.Add(-1)
		s.fs.count(as[fuse.InHeader](b.request[:]))
		l.note(as[fuse.ReadIn](b.request[:]))
		loader := s.fs.loaderOf(as[fuse.InHeader](b.request[:]).Pid)
		loading = loader != nil
		wantedIdle := s.staff(as[fuse.ReadIn](b.request[:]), loader, &seat)
		reply := s.answer(c, b, size)
		if c.waited() {
			s.working.Add(1)
			c = &call{server: s, hands: h}  // Others may still hold the old one.
			wantedIdle = max(wantedIdle, 2) // The next request may wait too, and then needs no new worker.
		}
		// This comes before the reply, or the job's next request would find no worker idle.
		var stay bool
		stay, spare = s.becomeIdle(wantedIdle)
		send(device, reply)
		if !stay {
			return
		}
	}
}

// seat is where a worker runs.
type seat struct {
	goruntime.Binding
	others int // requests in a row that weren't a loader's
}

// staff brings in another worker if a request shows the need, and returns how many may then be idle.
// A loader that keeps to one core gets one worker, which joins it there.
func (s *server) staff(in *fuse.ReadIn, loader Loader, seat *seat) (wantedIdle int32) {
	if loader == nil {
		if seat.others++; seat.others > seatedOthers {
			seat.MoveTo(goruntime.Anywhere)
		}
		if s.parallel(in) {
			s.ensureIdle()
			return maxIdle
		}
		return 1
	}
	seat.others = 0
	working, core := s.working.Load(), loader.Core()
	if working == 1 || core == goruntime.Anywhere {
		seat.MoveTo(core)
	}
	if core != goruntime.Anywhere || working > loaderWorkers {
		return 1
	} else if working < loaderWorkers {
		s.ensureIdle()
	}
	return loaderWorkers
}

// becomeIdle reports whether a worker may wait for the next request, and whether it does so as a spare.
func (s *server) becomeIdle(wanted int32) (stay, spare bool) {
	if s.idle.CompareAndSwap(0, 1) {
		return true, false
	} else if s.idle.Load() >= wanted || !s.fs.waiting.load.spares.TryAcquire(1) {
		return false, false
	}
	s.idle.Add(1)
	return true, true
}

// parallel guesses whether more requests will come before this one is answered. The
// sign is a request from another thread than the last. A serial job shows it now and then too.
func (s *server) parallel(in *fuse.ReadIn) bool {
	signs := s.signs.Load() << 1
	if s.lastThread.Swap(in.Pid) != in.Pid {
		signs++
	}
	s.signs.Store(signs)
	return bits.OnesCount8(uint8(signs)) >= parallelSigns
}

// send writes a reply, if one is due. It fails if the kernel no longer waits for the reply.
func send(device uintptr, reply []byte) {
	if len(reply) > 0 {
		_, _ = unix.Write(int(device), reply)
	}
}
