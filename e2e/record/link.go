package main

import (
	"fmt"
	"net"
	"time"
)

// linkPort is where destinations reach the source if the link has a delay. Cuts take it for one of the source's.
const linkPort = sourcePort + 1

func (r *run) serveLink() {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", linkPort))
	must(err)
	for {
		near, err := listener.Accept()
		must(err)
		go func() {
			far, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", sourcePort))
			if err != nil {
				_ = near.Close()
				return
			}
			go r.carry(near, far)
			r.carry(far, near)
		}()
	}
}

// carry delivers what was sent even if its sender has gone since, as a long link does.
func (r *run) carry(from, to net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 1024)
	defer close(underWay)
	go func() {
		defer to.Close()
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // The other direction notices an error.
		}
	}()
	for buffer := make([]byte, chunk); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		underWay <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(r.delay + time.Duration(r.queueing.Load()))}
	}
}

func (f *strike) slowLink() {
	if f.delay > 0 {
		e := event{Kind: "fault", Site: f.name, Name: f.kind, Who: "link", Start: now()}
		more := int64(upTo(f.rng, 5))
		f.queueing.Add(more)
		f.wait()
		f.queueing.Add(-more)
		f.rec.add(e.ended(nil))
	}
}
