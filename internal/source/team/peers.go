package team

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source/link"
	"farsnap/internal/source/reign"
)

const (
	// loadInterval is how often each machine asks each other for its load. It asks for a report every loadsPerReport times.
	loadInterval   = 100 * time.Millisecond
	loadsPerReport = 5
	// A machine that has been silent for partLasts loses its part of the caps, and after downAfter it is a problem.
	partLasts, downAfter = time.Second, 3 * time.Second
	// A machine is hungry until it has had no queue for hungerLasts. It takes more than an equal
	// part only after hungerKnown, by when it knows whether the others became hungry with it.
	hungerLasts, hungerKnown = time.Second, 3 * loadInterval
)

// peers is what one role of this machine knows of the other machines.
type peers struct {
	pb.UnimplementedMachinesServer
	*Member
	link  *link.Server
	takes bool

	// Member.mu guards these.
	others              map[string]*peer
	hungrySince, queued time.Time
}

type peer struct {
	listed, heard     time.Time
	err               error
	load              *pb.MachineLoad
	wireRate, rawRate float64
	report            *pb.MachineReport
	nextNote          uint64 // only learnFrom uses it
}

func newPeers(m *Member, server *link.Server, takes bool) *peers {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.limits != nil {
		server.Choose(m.limits)
	}
	return &peers{Member: m, link: server, takes: takes, others: map[string]*peer{}}
}

// List implements pb.MachinesServer.
func (p *peers) List(context.Context, *pb.Empty) (*pb.SourceMachines, error) {
	list := proto.CloneOf(p.machines())
	list.Takes = p.takes
	return list, nil
}

// Load implements pb.MachinesServer.
func (p *peers) Load(context.Context, *pb.Empty) (*pb.MachineLoad, error) {
	load := p.link.Load()
	if !p.takes {
		load.Limits, load.Chosen = nil, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	load.Hungry = load.Hungry || time.Since(p.queued) < hungerLasts
	return load, nil
}

// share keeps this machine's part of the caps up to date, until ctx ends.
func (p *peers) share(ctx context.Context) {
	defer func() {
		if chosen := p.link.Load().Chosen; p.takes {
			p.mu.Update(func() { p.limits = chosen })
		}
	}()
	for ctx.Err() == nil {
		roster := p.machines()
		var watchers sync.WaitGroup
		watching, stop := context.WithCancel(ctx)
		p.mu.Update(func() {
			known := p.others
			p.others = map[string]*peer{}
			for _, machine := range slices.DeleteFunc(slices.Clone(roster.Machines), at(p.self.Address)) {
				other := known[machine.Address]
				if other == nil {
					other = &peer{listed: time.Now()}
				}
				p.others[machine.Address] = other
				watchers.Go(func() { p.watch(watching, machine, other) })
			}
		})
		for p.machines() == roster && monitor.Sleep(ctx, loadInterval) {
			p.link.SetPart(p.part(p.link.Load(), time.Now()))
		}
		stop()
		watchers.Wait()
	}
}

// part gives the hungry machines equal parts of what the others leave.
func (p *peers) part(own *pb.MachineLoad, now time.Time) link.Part {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.queued) >= hungerLasts {
		p.hungrySince = now
	}
	if own.Hungry {
		p.queued = now
	}
	var wire, raw float64
	up, hungry := 1, 1
	for _, other := range p.others {
		if now.Sub(other.heard) > partLasts && now.Sub(other.listed) > partLasts {
			continue
		}
		if up++; other.load.GetHungry() {
			hungry++
		} else {
			wire, raw = wire+other.wireRate, raw+other.rawRate
		}
	}
	of := func(limit int64, used float64) float64 {
		if limit == 0 || now.Sub(p.hungrySince) < hungerKnown {
			return 1 / float64(up)
		}
		return max((1-used/float64(limit))/float64(hungry), 1/float64(up))
	}
	return link.Part{Link: of(own.Limits.GetLinkBytesPerSecond(), wire), Read: of(own.Limits.GetReadBytesPerSecond(), raw), Machines: up}
}

func (p *peers) watch(ctx context.Context, machine *pb.SourceMachine, other *peer) {
	conn, err := p.id.Dial(machine.PeerAddress, pki.Source)
	if err != nil {
		p.mu.Update(func() { other.err = err })
		return
	}
	defer conn.Close()
	var learning sync.WaitGroup
	defer learning.Wait()
	learning.Go(func() { p.learnFrom(ctx, pb.NewLinkClient(conn), other) })
	client := pb.NewMachinesClient(conn)
	var report *pb.MachineReport
	for turn := 0; ctx.Err() == nil; turn++ {
		call, cancel := context.WithTimeout(ctx, downAfter)
		load, err := client.Load(call, &pb.Empty{})
		if load.GetLimits() != nil && !p.takes && machine.Address == p.machines().Taker {
			p.adopt(load)
		}
		if err == nil && (report == nil || turn%loadsPerReport == 0) {
			report, err = describe(call, client, machine.Address)
		}
		if err != nil {
			report = nil
		}
		p.mu.Update(func() { other.hear(load, report, err, time.Now()) })
		cancel()
		monitor.Sleep(ctx, loadInterval)
	}
}

// adopt has a reader go by the taker's limits. If it takes over, it keeps only those that the operator has set.
func (p *peers) adopt(taker *pb.MachineLoad) {
	p.link.Adopt(taker.Limits)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limits = taker.Chosen
}

// describe fails if the address leads to another machine, as an old name of one does.
func describe(ctx context.Context, client pb.MachinesClient, address string) (*pb.MachineReport, error) {
	report, err := client.Describe(ctx, &pb.Empty{})
	if err == nil && report.Address != address {
		return nil, fmt.Errorf("%s answers in its place", report.Address)
	}
	return report, err
}

// laterTaker returns the latest reign above that one, of those that other machines say they have just now.
func (p *peers) laterTaker(above uint64) (latest reign.Holder, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, machine := range p.roster.Machines {
		if other := p.others[machine.Address]; other.answers() && other.report.Reign > max(above, latest.Number) {
			latest, found = reign.Holder{Number: other.report.Reign, Machine: machine}, true
		}
	}
	return latest, found
}

func (o *peer) answers() bool { return o != nil && o.err == nil && time.Since(o.heard) < downAfter }

func (o *peer) hear(load *pb.MachineLoad, report *pb.MachineReport, err error, now time.Time) {
	if o.err = err; err != nil {
		return
	}
	if o.load != nil {
		elapsed := now.Sub(o.heard).Seconds()
		o.wireRate, o.rawRate = float64(max(load.WireBytes-o.load.WireBytes, 0))/elapsed, float64(max(load.RawBytes-o.load.RawBytes, 0))/elapsed
	}
	o.load, o.report, o.heard = load, report, now
}

// addTo gives this machine's report a line for each machine, and the others' traffic and problems.
func (p *peers) addTo(report *pb.SourceReport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := &pb.MachineReport{Up: true, Newest: report.Newest.GetNumber(), BytesPerSecond: report.Link.BytesPerSecond, Stores: report.Link.Stores}
	for _, machine := range p.roster.Machines {
		line := own
		if other := p.others[machine.Address]; other != nil {
			line = other.addTo(report, machine, machine.Address == p.roster.Taker)
		} else if machine.Address != p.self.Address {
			continue // It has only just enrolled.
		}
		line.Address, line.Takes = machine.Address, machine.Address == p.roster.Taker
		report.Machines = append(report.Machines, line)
	}
}

// addTo leaves a taker that is down for the reader to report.
func (o *peer) addTo(report *pb.SourceReport, machine *pb.SourceMachine, takes bool) *pb.MachineReport {
	if time.Since(o.heard) < downAfter {
		link.AddReport(report.Link, o.report.GetLink())
		report.Problems = append(report.Problems, o.report.GetProblems()...)
		return &pb.MachineReport{Up: true, Newest: o.report.GetNewest(), BytesPerSecond: o.report.GetLink().GetBytesPerSecond(), Stores: o.report.GetLink().GetStores()}
	}
	if time.Since(o.listed) >= downAfter && !takes {
		what := fmt.Sprintf("source machine %s doesn't answer the others, which serve its reads", machine.Address)
		if o.err != nil {
			what += ": " + status.Convert(o.err).Message()
		}
		remedy := fmt.Sprintf("start `farsnap source` there, or mend the way to %s; if it is gone for good, run `farsnap machines remove %s`", machine.PeerAddress, machine.Address)
		report.Problems = append(report.Problems, &pb.Problem{What: what, Remedy: remedy})
	}
	return &pb.MachineReport{}
}
